package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.host.HostQueries;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.log.RankingBuilder;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LongPollsTest {
    private static final String ROOM = "r0-0123456789abcdef";

    private final ShardState state = new ShardState(new Archive(new MemoryStore()));
    private final LongPolls polls = new LongPolls();

    @BeforeEach
    void openQuestion() {
        state.applyRecord(new LogRecord.CreateRoom(ROOM, new RoomSettings(1_000_000, 3_000_000)));
        state.applyRecord(new LogRecord.SeatPlayer(ROOM, "p1", 1));
        state.applyRecord(
                new LogRecord.OpenQuestion(ROOM, 1, new QuestionSettings("1", 100, 0, null, null, List.of(), "00")));
    }

    @Test
    void repliesFromMemoryOnlyIfTheStateWasConfirmedAfterTheRequest() {
        var confirmed = startPoll(10, 30_000);
        var unconfirmed = startPoll(20, 30_000);
        polls.wakePolls(state, 20);
        assertThat(confirmed).isNotDone();
        closeQuestion();
        polls.wakePolls(state, 20);
        assertThat(confirmed)
                .isCompletedWithValue(Optional.of(HostQueries.findRulingPage(state.getArchive(), createRequest(0))));
        assertThat(unconfirmed).isCompletedWithValue(Optional.empty());
        assertThat(polls.isEmpty()).isTrue();
    }

    @Test
    void limitsTheRepliesThatTheShardThreadBuilds() {
        var replies = Stream.generate(() -> startPoll(10, 30_000)).limit(100).toList();
        closeQuestion();
        polls.wakePolls(state, 20);
        assertThat(replies)
                .allMatch(CompletableFuture::isDone)
                .filteredOn(reply -> reply.join().isPresent())
                .hasSize(LongPolls.MAX_INLINE_REPLY_COUNT);
    }

    @Test
    void anExpiredPollIsRemovedWithoutAReply() {
        assertThat(startPoll(10, 1).join()).isEmpty();
        assertThat(polls.isEmpty()).isTrue();
    }

    private CompletableFuture<Optional<HostReply>> startPoll(long now, int waitMillis) {
        return polls.awaitRuling(createRequest(waitMillis), state, now, Runnable::run);
    }

    private static HostRequest.GetRuling createRequest(int waitMillis) {
        return new HostRequest.GetRuling(ROOM, 1, 0, 10, waitMillis);
    }

    private void closeQuestion() {
        var question = state.findOpenQuestion(ROOM, 1);
        var close = new CloseEvidence(CloseEvidence.Reason.ALL_RESPONDED, 1, 1, 0, false);
        String digest = RankingBuilder.computeRanking(ROOM, question, close.reason(), Ranking.FORMAT)
                .getShared()
                .summary()
                .digest();
        state.applyRecord(new LogRecord.Ruling(ROOM, 1, 0, question.getCutoffMicros(), digest, close, Ranking.FORMAT));
    }
}
