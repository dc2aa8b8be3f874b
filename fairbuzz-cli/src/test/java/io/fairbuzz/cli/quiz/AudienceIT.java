package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.client.player.PlayerClient;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.JoinCodeSettings;
import io.fairbuzz.protocol.host.JoinGrant;
import io.fairbuzz.protocol.host.JoinRequest;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.RoomJoinCode;
import io.fairbuzz.protocol.host.RoomMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.show.ChoiceCount;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Join codes, messages and reveals through the Java clients. */
@Tag("slow")
class AudienceIT extends QuizFixture {
    @Test
    void guestJoinsAndGetsTheMessageAndTheReveal() throws Exception {
        assertThat(host.joinCodes().findJoinCode(roomId).get()).isEmpty();
        String code = host.joinCodes()
                .setJoinCode(roomId, JoinCodeSettings.DEFAULT)
                .get()
                .code();
        JoinGrant grant = host.joinCodes()
                .redeemJoinCode(new JoinRequest(code, "first-device-key", "Sam"))
                .get();
        assertProblem(host.joinCodes().redeemJoinCode(new JoinRequest(code, "second-device-key", "SAM")), "name_taken");
        assertThat(host.joinCodes().findJoinCode(roomId).get())
                .map(RoomJoinCode::joinedCount)
                .hasValue(1);
        JsonNode message = HostJson.MAPPER.valueToTree("Welcome");
        assertThat(host.sendMessageToRooms(List.of(roomId), message).get()).isEmpty();

        BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        try (PlayerClient client = new PlayerClient()) {
            client.joinRoom(grant.token(), grant.endpoints(), new PlayerListener() {
                @Override
                public void onHostMessage(ServerMessage.Message received) {
                    events.add(received.messageJson());
                }

                @Override
                public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
                    session.submitAnswer(prompt.question(), "b");
                }

                @Override
                public void onRuling(ServerMessage.Ruling ruling) {
                    events.add(ruling.reveal());
                }
            });
            assertThat(events.take()).isEqualTo("\"Welcome\"");
            host.openQuestion(
                            roomId, 1, QUESTION.withCorrectChoices(List.of("b")).withReveal())
                    .get();
            assertThat(events.take())
                    .isEqualTo(new ServerMessage.Reveal(List.of("b"), List.of(new ChoiceCount("b", 1)), 0));
            host.sendMessage(roomId, HostJson.MAPPER.nullNode()).get();
            assertThat(events.take()).isEqualTo("null");
        }

        assertThat(host.getMessage(roomId).get()).isEqualTo(new RoomMessage(2, HostJson.MAPPER.nullNode()));
        Outcome outcome = host.getOutcome(roomId, 1).get();
        assertThat(outcome.maxPossibleGainMs()).isBetween(0L, outcome.marginMs());
        FeedEvent event =
                host.readFeedEvents(getPartition(), null, 0, 100).get().events().getLast();
        assertThat(event)
                .returns(outcome.maxPossibleGainMs(), FeedEvent::maxPossibleGainMs)
                .returns(outcome.marginMs(), FeedEvent::marginMs);
        host.joinCodes().deleteJoinCode(roomId).get();
        assertProblem(
                host.joinCodes().redeemJoinCode(new JoinRequest(code, "first-device-key", null)),
                "join_code_not_found");
    }
}
