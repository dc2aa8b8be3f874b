package io.fairbuzz.core.primary.age;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.core.primary.commit.StubReplicaEnvironment;
import io.fairbuzz.core.stream.GatewayPacket;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AgeExchangeTest {
    private static final String ROOM = "r0-0123456789abcdef";
    private static final QuestionSettings SETTINGS = new QuestionSettings("1", 600_000, 0, null, null, List.of(), "00");
    private static final LogRecord CREATION = new LogRecord.CreateRoom(ROOM, new RoomSettings(1_000_000, 3_000_000));
    private static final LogRecord.MarkClock READING = new LogRecord.MarkClock(1, 1_000_000_000);
    private static final LogRecord OPENING = new LogRecord.OpenQuestion(ROOM, 1, SETTINGS);

    private long trueTime;
    private final Replica survivor = new Replica(1);
    private Replica restarted = new Replica(2);

    /** Has applied an opening at true time 0, which only a reading of clock 1 precedes. */
    private final class Replica extends StubReplicaEnvironment {
        final Queue<GatewayPacket> sentPackets = new ArrayDeque<>();
        final ShardState state = new ShardState(new Archive(new MemoryStore()));
        final QuestionAges ages = new QuestionAges(this, state);
        final AgeExchange exchange = new AgeExchange(this, state, ages);
        private final long clockId;

        Replica(long clockId) {
            this.clockId = clockId;
            for (LogRecord record : List.of(CREATION, READING, OPENING)) {
                state.applyRecord(record);
                ages.observeRecord(record, clockId != 1, readClock());
            }
        }

        @Override
        public long readClock() {
            return clockId * 1_000_000_000 + trueTime;
        }

        @Override
        public long getClockId() {
            return clockId;
        }

        @Override
        public List<String> listOtherReplicas() {
            return List.of("other");
        }

        @Override
        public void sendToReplica(String nodeId, GatewayPacket packet) {
            sentPackets.add(GatewayPacket.read(new BinaryReader(packet.encode())));
        }

        @Override
        public void appendEntry(long term, byte[] entry) {}
    }

    @Test
    void packetDelaysWidenTheBoundsAroundTheTrueAge() {
        trueTime = 5_000_000;
        restarted = new Replica(2);
        restarted.exchange.startQueries();
        restarted.exchange.sendDueQueries();
        trueTime += 100_000;
        survivor.exchange.answerQuery("other", (GatewayPacket.AgeQuery) restarted.sentPackets.remove());
        trueTime += 200_000;
        assertThat(restarted.exchange.isAwaitingReports()).isTrue();
        restarted.exchange.receiveReport("other", (GatewayPacket.AgeReport) survivor.sentPackets.remove());

        long now = restarted.readClock();
        assertThat(restarted.exchange.isAwaitingReports()).isFalse();
        assertThat(restarted.ages.getAge(ROOM, now).getMaxMicros(now)).isEqualTo(5_400_000L);
        assertThat(restarted.ages.getAge(ROOM, now).getMinMicros(now)).isBetween(5_085_000L, 5_095_000L);
    }

    @Test
    void replicaWithoutALoggedReadingConvertsThatOfAnotherClock() {
        trueTime = 1_000_000;
        restarted.exchange.sendDueQueries();
        trueTime += 100_000;
        survivor.exchange.answerQuery("other", (GatewayPacket.AgeQuery) restarted.sentPackets.remove());
        restarted.exchange.receiveReport("other", (GatewayPacket.AgeReport) survivor.sentPackets.remove());

        trueTime = 5_000_000;
        long now = restarted.readClock();
        restarted.ages.observeRecord(new LogRecord.MarkClock(1, 1_002_000_000), true, now);
        restarted.ages.observeRecord(new LogRecord.OpenQuestion(ROOM, 2, SETTINGS), true, now);
        assertThat(restarted.ages.getAge(ROOM, now).getMaxMicros(now)).isBetween(3_100_000L, 3_105_000L);
    }

    @Test
    void relationToAnotherClockSurvivesASnapshotInstallation() {
        ShardReplica replica = new ShardReplica(restarted, new ShardState(new Archive(new MemoryStore())), false);
        replica.receivePacket(
                "other",
                0,
                new GatewayPacket.AgeReport(2, restarted.readClock(), new GatewayPacket.ClockReading(1, 0), List.of()));

        replica = replica.createSuccessor(new ShardState(new Archive(new MemoryStore())));
        trueTime = 3_000_000;
        List<LogRecord> records = List.of(
                new LogRecord.CreateRoom(ROOM, new RoomSettings(1_000_000, 3_000_000)),
                new LogRecord.MarkClock(1, 0),
                new LogRecord.OpenQuestion(ROOM, 1, SETTINGS));
        BinaryWriter entry = LogEntry.startEntry(1);
        records.forEach(entry::writeValue);
        replica.applyEntry(1, entry.toByteArray(), true);
        replica.receivePacket("other", 0, new GatewayPacket.AgeQuery(3, 0));

        assertThat(((GatewayPacket.AgeReport) restarted.sentPackets.remove()).ages())
                .extracting(GatewayPacket.AgeBounds::maxMicros)
                .containsExactly(3_000_000L);
    }

    /** The schedule of simulation seed 72060828: the only replica that keeps its clock has yet to apply the opening. */
    @ParameterizedTest
    @CsvSource({"1000000, true", "601000000, false"})
    void laggingReplicaPassesOnAReportedAge(long delayMicros, boolean expectedReported) {
        var reported = new GatewayPacket.AgeBounds(ROOM, 2, 0, 100_000);
        restarted.exchange.receiveReport(
                "other",
                new GatewayPacket.AgeReport(
                        2, restarted.readClock(), new GatewayPacket.ClockReading(4, 0), List.of(reported)));
        trueTime = delayMicros;

        restarted.exchange.answerQuery("other", new GatewayPacket.AgeQuery(3, 0));

        var expected = new GatewayPacket.AgeBounds(ROOM, 2, delayMicros, delayMicros + 100_000);
        assertThat(((GatewayPacket.AgeReport) restarted.sentPackets.remove()).ages())
                .isEqualTo(expectedReported ? List.of(expected) : List.of());
        assertThat(restarted.ages.countBoundedAges()).isZero();
    }

    /** The schedule of simulation seeds 92018309 and 99055868. */
    @Test
    void replicaThatGotTheOpeningOnlyInASnapshotReportsItsAge() {
        ShardReplica source = createReplica(restarted);
        applyRecords(source, CREATION, READING, OPENING);
        trueTime = 3_000_000;

        ShardReplica replica = createReplica(survivor).createSuccessor(loadSnapshot(source));

        assertThat(queryMaxAges(replica, survivor)).containsExactly(3_000_000L);
    }

    /** The other replica has kept its clock, but reports no age because it has not heard of the opening. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedReplicaConvertsAReadingOfItsSnapshot(boolean openingFollowsSnapshot) {
        ShardReplica source = createReplica(new Replica(3));
        applyRecords(source, CREATION, READING);
        if (!openingFollowsSnapshot) {
            applyRecords(source, OPENING, new LogRecord.MarkClock(1, READING.reading() + 2_000_000));
        }
        trueTime = 3_000_000;
        ShardReplica replica = new ShardReplica(restarted, loadSnapshot(source), false);
        if (openingFollowsSnapshot) {
            applyRecords(replica, OPENING);
        }
        assertThat(queryMaxAges(replica, restarted)).isEmpty();

        var answeredAt = new GatewayPacket.ClockReading(1, survivor.readClock());
        replica.receivePacket("other", 0, new GatewayPacket.AgeReport(2, restarted.readClock(), answeredAt, List.of()));

        assertThat(queryMaxAges(replica, restarted)).containsExactly(3_006_000L);
    }

    @Test
    void storedReadingOfAQuestionThatIsNoLongerOpenIsIgnored() {
        ShardReplica source = createReplica(restarted);
        applyRecords(source, CREATION, READING, OPENING);
        source.captureSnapshot().completeStore();
        applyRecords(source, new LogRecord.MarkHistoryLoss(1, false, 0));
        source.getState().saveLiveState();

        QuestionAges ages =
                new QuestionAges(survivor, new ShardState(source.getState().getArchive()));
        ages.copyClockRelations(survivor.ages);

        assertThat(ages.getAge(ROOM, survivor.readClock()).openedEarliest()).isNull();
    }

    @Test
    void newReplicaRepeatsALostQuery() {
        for (; trueTime <= 100_000; trueTime += 50_000) {
            survivor.exchange.sendDueQueries();
        }
        assertThat(survivor.sentPackets).hasSize(3);
    }

    @Test
    void reportForAnEarlierProcessIsIgnored() {
        survivor.exchange.answerQuery("other", new GatewayPacket.AgeQuery(3, 0));
        restarted.exchange.receiveReport("other", (GatewayPacket.AgeReport) survivor.sentPackets.remove());
        assertThat(restarted.ages.countBoundedAges()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, 600000", "false, 3000000"})
    void takeoverWaitsLongerForAReplicaThatHasNotReplied(boolean replies, long expectedMicros) {
        restarted.exchange.startQueries();
        if (replies) {
            restarted.exchange.receiveReport(
                    "other", new GatewayPacket.AgeReport(2, 0, new GatewayPacket.ClockReading(1, 0), List.of()));
        }
        for (; restarted.exchange.isAwaitingReports(); trueTime += 50_000) {
            restarted.exchange.sendDueQueries();
        }
        assertThat(trueTime).isEqualTo(expectedMicros);
    }

    private static ShardReplica createReplica(Replica environment) {
        return new ShardReplica(environment, new ShardState(new Archive(new MemoryStore())), false);
    }

    private static void applyRecords(ShardReplica replica, LogRecord... records) {
        BinaryWriter entry = LogEntry.startEntry(1);
        List.of(records).forEach(entry::writeValue);
        replica.applyEntry(1, entry.toByteArray(), true);
    }

    private static ShardState loadSnapshot(ShardReplica source) {
        source.captureSnapshot().completeStore();
        return new ShardState(source.getState().getArchive());
    }

    private static List<Long> queryMaxAges(ShardReplica replica, Replica environment) {
        replica.receivePacket("other", 0, new GatewayPacket.AgeQuery(3, 0));
        return ((GatewayPacket.AgeReport) environment.sentPackets.remove())
                .ages().stream().map(GatewayPacket.AgeBounds::maxMicros).toList();
    }
}
