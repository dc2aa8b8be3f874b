package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.core.show.ShowRulings;
import java.util.Comparator;
import java.util.List;

/** A show whose root and two rooms share one {@link ShardFixture}. The correct choice is "a". */
final class ShowFixture {
    static final String SHOW = "s0-0123456789abcdef";
    static final String EAST = ShardFixture.ROOM;
    static final String WEST = "r0-1111111111111111";
    static final long WINDOW_MILLIS = 5_000;

    final ShardFixture shard = new ShardFixture();
    final List<String> roomIds;

    ShowFixture(String... roomIds) {
        this(RoomMetadata.NONE, roomIds);
    }

    ShowFixture(RoomMetadata metadata, String... roomIds) {
        this.roomIds = List.of(roomIds);
        for (String roomId : roomIds) {
            submitRequest(new HostRequest.CreateRoom(roomId, new RoomSettings(1_000_000, 3_000_000)));
        }
        var show = new ShowDefinition(SHOW, this.roomIds, RoomIds.isPartition(roomIds[0]) ? 100 : 0);
        assertThat(submitRequest(new HostRequest.CreateShow(show, metadata))).isEqualTo(new HostReply.Created(false));
    }

    static QuestionSettings createSettings(
            int question, boolean onRelease, long openAtEpochMillis, int qualifyingQuestion) {
        return new QuestionSettings("1", WINDOW_MILLIS * 1000, 100_000, List.of("a"), null, List.of(), "0" + question)
                .withWithholding(Withholding.createForShow(
                        new ShowLink(SHOW, question, onRelease, openAtEpochMillis, qualifyingQuestion)));
    }

    static HostReply createFailure(HostReply.Reason reason) {
        return new HostReply.Failure(reason);
    }

    TestConnection joinPlayer(String roomId, String playerId) {
        return joinPlayer(roomId, playerId, "session-1");
    }

    TestConnection joinPlayer(String roomId, String playerId, String sessionId) {
        var connection = new TestConnection(shard);
        connection.session = shard.gatewayA.core.joinPlayer(connection, roomId, playerId, sessionId);
        shard.advanceMillis(50);
        return connection;
    }

    HostReply submitRequest(HostRequest request) {
        var reply = shard.submitRequest(request);
        shard.advanceMillis(30);
        return reply.getNow(null);
    }

    HostReply scheduleQuestion(QuestionSettings settings) {
        return submitRequest(new HostRequest.ScheduleShowQuestion(settings));
    }

    void openQuestion(int question, boolean onRelease) {
        assertThat(scheduleQuestion(createSettings(question, onRelease, 0, 0))).isEqualTo(new HostReply.Created(false));
    }

    void sendAnswer(TestConnection connection, long reactionMillis, String choice) {
        connection.session.onAnswer(
                connection.prompt.question(),
                connection.prompt.stamp(),
                reactionMillis * 1000,
                choice,
                shard.now,
                shard.now);
    }

    HostReply.ShowQuestion getQuestion(int question) {
        return (HostReply.ShowQuestion) shard.runQuery(new HostRequest.GetShowQuestion(SHOW, question, 0));
    }

    ShowPart getPart(int question) {
        return new ShowPart(SHOW, question, roomIds);
    }

    List<RankingEntry> readRanking(int question, int offset, int limit) {
        return ((HostReply.ShowEntries)
                        shard.runQuery(new HostRequest.ReadShowRanking(getPart(question), offset, limit)))
                .entries().stream()
                        .sorted(Comparator.comparingInt(RankingEntry::rank))
                        .toList();
    }

    HostReply disqualifyPlayer(int question, int sequence, String... disqualified) {
        var leaders = (HostReply.ShowLeaders)
                shard.runQuery(new HostRequest.ListShowLeaders(getPart(question), List.of(disqualified)));
        var outcome = ShowRulings.selectWinner(
                leaders.leaders(), null, WINDOW_MILLIS * 1000, CloseEvidence.Reason.ALL_RESPONDED);
        return submitRequest(new HostRequest.DisqualifyInShow(
                SHOW,
                question,
                new StoredJudgement(sequence, disqualified[disqualified.length - 1], "reason", outcome)));
    }

    /** Returns each event's type and the first letter of its room ID. */
    List<String> listEvents() {
        return ((HostReply.FeedPage) shard.runQuery(new HostRequest.GetFeed(0, 100, 0, false)))
                .events().stream()
                        .map(event -> event.item().type() + " "
                                + event.item().roomId().charAt(0))
                        .toList();
    }
}
