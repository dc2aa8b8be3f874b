package io.fairbuzz.core.log;

import static io.fairbuzz.core.log.ShardStateTest.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.host.HostQueries;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QueryStep;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The archive step of a query runs before records are applied, and after each of their writes. */
class ConcurrentReadTest implements KeyValueStore {
    private static final AnswerEvidence EVIDENCE =
            new AnswerEvidence(90, 1, 1, 1, 1, 0, 0, false, false, false, null, 0, false, false);

    private final MemoryStore store = new MemoryStore();
    private Runnable writeListener = () -> {};
    private ShardState state;

    @BeforeEach
    void openQuestion() {
        ShardStateTest.openQuestion(store, 3).saveLiveState();
        state = new ShardState(new Archive(this));
        state.applyRecord(ShardStateTest.createAnswer(0, 10, "a"));
        state.applyRecord(ShardStateTest.createAnswer(1, 50, "a"));
    }

    @Test
    void anOutcomeHasTheLateWinnersOfItsDisqualification() {
        ShardStateTest.closeQuestion(state);
        state.applyRecord(new LogRecord.BindAnswer(
                ROOM, 1, "p2", new JudgedAnswer(new Answer(40, "a"), RefusalReason.LATE, EVIDENCE)));
        HostRequest read = new HostRequest.GetQuestion(ROOM, 1);

        assertReadIsAtomic(read, () -> state.applyRecord(new LogRecord.Judge(ROOM, 1, "p0", "reason")));

        var list = (HostReply.QuestionList) startQuery(read).runToCompletion();
        assertThat(list.questions().getFirst().ruling().lateWinners()).hasSize(1);
    }

    @Test
    void aPlayerWhoIsBeingBannedIsNotListedAsLeft() {
        assertReadIsAtomic(new HostRequest.ListPlayers(ROOM, "", 9), () -> {
            state.applyRecord(new LogRecord.SetBan(ROOM, "p0", "reason"));
            state.applyRecord(new LogRecord.UnseatPlayer(ROOM, "p0"));
        });
    }

    @Test
    void aRoomThatIsBeingRuledKeepsItsLastQuestion() {
        List.of("p0", "p1", "p2").forEach(playerId -> state.applyRecord(new LogRecord.UnseatPlayer(ROOM, playerId)));
        assertReadIsAtomic(new HostRequest.ListRooms("", 9), () -> ShardStateTest.closeQuestion(state));
    }

    private void assertReadIsAtomic(HostRequest read, Runnable change) {
        String before = startQuery(read).runToCompletion().toString();
        var archiveStep = (QueryStep.ReadArchive) startQuery(read);
        List<QueryStep> laterSteps = new ArrayList<>();
        writeListener = () -> laterSteps.add(archiveStep.next().get());
        writeListener.run();
        change.run();
        String after = startQuery(read).runToCompletion().toString();

        assertThat(after).isNotEqualTo(before);
        assertThat(laterSteps).map(step -> step.runToCompletion().toString()).isSubsetOf(before, after);
    }

    private QueryStep startQuery(HostRequest read) {
        return new HostQueries(state, false).startQuery(read, "n1");
    }

    @Override
    public byte[] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        store.put(key, value);
        writeListener.run();
    }

    @Override
    public void delete(byte[] key) {
        store.delete(key);
        writeListener.run();
    }

    @Override
    public void scan(KeyRange range, Predicate<StoredValue> visitor) {
        store.scan(range, visitor);
    }
}
