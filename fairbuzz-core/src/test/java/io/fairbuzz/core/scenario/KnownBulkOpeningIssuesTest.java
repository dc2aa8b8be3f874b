package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.KnownTimingIssuesTest.expectFailure;
import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each {@code expectFailure} states the right behavior, and is expected to fail. */
class KnownBulkOpeningIssuesTest {
    static final long WINDOW_MICROS = 10_000_000;
    static final QuestionId FIRST = new QuestionId(ROOM, 1);
    static final QuestionId OTHER = new QuestionId("other", 1);
    static final QuestionSettings UNWITHHELD =
            new QuestionSettings("1", WINDOW_MICROS, 0, List.of("a"), null, List.of(), "01").withUnwithheldSecret(0);

    final ShardFixture shard = new ShardFixture();
    final TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");

    @Test
    void winAfterThePublishedRulingOfAnotherRoomIsNotVerified() {
        openQuestions(FIRST, OTHER);
        assertThat(shard.runQuery(new HostRequest.GetRuling(OTHER.roomId(), 1, 0, 1, 0)))
                .isInstanceOf(HostReply.RulingPage.class);

        ana.session.onAnswer(1, ana.prompt.stamp(), 990_000, "a", shard.now, shard.now);
        shard.advanceMillis(200);

        boolean verified = ana.ruling.summary().winnerVerified();
        expectFailure(() -> assertThat(verified).isFalse());
    }

    @Test
    void deletedRoomReportsAQuestionThatItDidNotWithhold() {
        openQuestions(OTHER);
        var deletion = shard.submitRequest(new HostRequest.DeleteRoom(OTHER.roomId()));
        shard.advanceMillis(200);
        assertThat(deletion).isCompletedWithValue(new HostReply.Created(false));

        long secretMicros = readSecretMicros(UNWITHHELD, List.of());

        expectFailure(() -> assertThat(secretMicros).isLessThan(WINDOW_MICROS));
    }

    /** A primary cannot tell this from a link to a translation. */
    @Test
    void linkedRoomsQuestionOfAnotherBulkOpeningIsNoHeadStart() {
        openQuestions(OTHER);

        long secretMicros = readSecretMicros(
                new QuestionSettings("2", WINDOW_MICROS, 0, List.of("b"), null, List.of(), "02"), List.of(OTHER));

        expectFailure(() -> assertThat(secretMicros).isEqualTo(WINDOW_MICROS));
    }

    /** The other room has no player, so it is ruled at once. Returns 1 s after the opening. */
    private void openQuestions(QuestionId... questions) {
        shard.submitRequest(new HostRequest.CreateRoom(OTHER.roomId(), new RoomSettings(1, 2)));
        shard.advanceMillis(200);
        shard.submitRequest(new HostRequest.OpenQuestions(
                List.of(questions),
                UNWITHHELD,
                Map.of(),
                new RevealTime(shard.getClockId(), shard.now + WINDOW_MICROS)));
        shard.advanceMillis(1000);
    }

    private long readSecretMicros(QuestionSettings asked, List<QuestionId> linked) {
        var reply = shard.submitRequest(new HostRequest.PrepareOpenings(List.of(OTHER), asked, linked));
        shard.advanceMillis(50);
        return ((HostReply.OpeningsPrepared) reply.join()).secretMicros();
    }
}
