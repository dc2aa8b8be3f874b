package io.fairbuzz.core.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.RankingBuilder;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two replicas of one shard, of which the first is the primary. */
class StoreDigestTest {
    private static final String ROOM = "room";
    private static final RoomSettings SETTINGS = new RoomSettings(1, 2);

    private final List<MemoryStore> stores = List.of(new MemoryStore(), new MemoryStore());
    private final ShardState primary = new ShardState(new Archive(stores.getFirst()));
    private final ShardState follower = new ShardState(new Archive(stores.getLast()));

    @BeforeEach
    void invitePlayers() {
        applyRecord(new LogRecord.CreateRoom(ROOM, SETTINGS));
        applyRecord(new LogRecord.InvitePlayers(
                ROOM, IntStream.range(0, 9_000).mapToObj(index -> "p" + index).toList()));
    }

    @Test
    void detectsOneDifferentValueBeyondTheFirstRun() {
        assertThat(listChecksums(0)).hasSizeGreaterThan(2).isEqualTo(listChecksums(1));
        follower.getArchive().getRoster().markJoined(ROOM, "p8999");
        assertThat(listChecksums(0)).isNotEqualTo(listChecksums(1));
    }

    @Test
    void lateCheckpointOfAPassCoversManyRunsFromProtocolSixOn() {
        follower.getArchive().getRoster().markJoined(ROOM, "p8999");

        for (int version : List.of(NodeProtocol.VERSION_5, NodeProtocol.VERSION_6)) {
            byte[] range = StoreDigest.createRange(new byte[0], 1_000, version);
            assertThat(stores.stream()
                            .map(store -> StoreDigest.compute(store, range).checksum())
                            .distinct())
                    .hasSize(version == NodeProtocol.VERSION_6 ? 2 : 1);
        }
        assertThat(StoreDigest.createRange(new byte[] {7}, 31, NodeProtocol.VERSION_6))
                .containsExactly(7);
    }

    @Test
    void detectsADifferentValueThatNoBackupHolds() {
        for (byte[] key : List.of(
                ArchiveKeys.createWithheldRulingKey(ROOM),
                ArchiveKeys.createPendingShowQuestionKey(ROOM, 1),
                ArchiveKeys.createGuestDataKey(ROOM, 2, "Sam"),
                ArchiveKeys.createJoinCodeKey("0ABCDEFGH"),
                ArchiveKeys.createRevealKey(ROOM, 1))) {
            stores.forEach(store -> store.put(key, new byte[] {1}));
            assertThat(listChecksums(0)).isEqualTo(listChecksums(1));
            stores.getLast().put(key, new byte[] {2});
            assertThat(listChecksums(0)).isNotEqualTo(listChecksums(1));
            stores.getLast().put(key, new byte[] {1});
        }
    }

    @Test
    void runsOfProtocolFiveOmitTheValuesThatRelease5DoesNotDigest() {
        stores.getLast().put(ArchiveKeys.createWithheldRulingKey(ROOM), new byte[] {2});

        assertThat(listChecksums(0, NodeProtocol.VERSION_5)).isEqualTo(listChecksums(1, NodeProtocol.VERSION_5));
    }

    /** Expected to fail: one comparison covers 64 KiB. */
    @Test
    void firstComparisonDetectsAnyDifferentValue() {
        follower.getArchive().getRoster().markJoined(ROOM, "p8999");
        assertThatThrownBy(() -> assertThat(listChecksums(0).getFirst())
                        .isNotEqualTo(listChecksums(1).getFirst()))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void ignoresTheEncodingOfFormatOneAndTheProgressOfAnErasure() {
        stores.getLast()
                .put(
                        ArchiveKeys.createRoomKey(ROOM),
                        new BinaryWriter().writeValue(SETTINGS).writeNumber(0).toByteArray());
        assertThat(listChecksums(0)).isEqualTo(listChecksums(1));

        applyRecord(new LogRecord.CloseRoom(ROOM, true));
        applyRecord(new LogRecord.DeleteRoom(ROOM, true));
        stores.getLast().delete(ArchiveKeys.createPlayerKey(ROOM, "p1"));
        follower.getArchive().getRooms().markErased(ROOM);
        assertThat(listChecksums(0)).isEqualTo(listChecksums(1));
    }

    @Test
    void theMigrationMakesRostersEqualAndKeepsConcurrentChanges() {
        List.of("p1", "onlyPrimary")
                .forEach(playerId -> primary.getArchive().getRoster().markJoined(ROOM, playerId));
        List.of("p2", "onlyFollower", "banned", "z")
                .forEach(playerId -> follower.getArchive().getRoster().markJoined(ROOM, playerId));
        RosterMigration migration = primary.getArchive().getRosterMigration();
        List<StoredValue> firstPage = readMigrationPage(new byte[0]);
        applyRecord(new LogRecord.SetBan(ROOM, "banned", "reason"));
        applyRecord(new LogRecord.InvitePlayers(ROOM, List.of("invited")));
        applyRecord(new LogRecord.SeatPlayer(ROOM, "joined", 1));
        applyRecord(new LogRecord.MigrateRoster(firstPage));
        applyRecord(new LogRecord.MigrateRoster(firstPage));
        for (List<StoredValue> page = firstPage; !migration.isFinished(); ) {
            page = readMigrationPage(page.getLast().key());
            applyRecord(new LogRecord.MigrateRoster(page));
        }

        assertThat(listChecksums(0)).isEqualTo(listChecksums(1));
        assertThat(follower.getArchive().getRoster().listEntries(ROOM, "", 10_000))
                .hasSize(9_004)
                .startsWith(
                        new RosterEntry("banned", false, "reason"),
                        new RosterEntry("invited", false, null),
                        new RosterEntry("joined", true, null),
                        new RosterEntry("onlyPrimary", true, null));
    }

    @Test
    void aSnapshotOfFormatOneListsItsDepartedPlayers() {
        follower.getArchive().putDeparture(ROOM, "departed", 1);
        stores.getLast()
                .put(
                        ArchiveKeys.createLiveStateKey(),
                        new BinaryWriter()
                                .writeByte(1)
                                .writeNumber(0)
                                .writeList(List.of())
                                .toByteArray());

        assertThat(new ShardState(follower.getArchive())
                        .getArchive()
                        .getRoster()
                        .listEntries(ROOM, "", 1))
                .containsExactly(new RosterEntry("departed", true, null));
    }

    @Test
    void aRulingOfFormatOneKeepsTheFlagOfARefusedAnswerAndTheDigestIgnoresItsLoss() {
        applyRecord(new LogRecord.SeatPlayer(ROOM, "p1", 1));
        applyRecord(new LogRecord.OpenQuestion(ROOM, 1, new QuestionSettings("1", 1, 0, null, null, List.of(), "00")));
        var evidence =
                new AnswerEvidence(1, 1, 1, 1, 1, 0, 0, false, false, true, null, Durations.UNKNOWN, false, false);
        applyRecord(new LogRecord.BindAnswer(
                ROOM, 1, "p1", new JudgedAnswer(new Answer(5, null), RefusalReason.LATE, evidence)));
        var close = new CloseEvidence(CloseEvidence.Reason.ALL_RESPONDED, 1, 1, 0, false);
        RulingSummary summary = RankingBuilder.computeRanking(
                        ROOM, primary.findOpenQuestion(ROOM, 1), close.reason(), 1)
                .getShared()
                .summary();
        applyRecord(new LogRecord.Ruling(ROOM, 1, 1, summary.cutoffMicros(), summary.digest(), close, 1));
        primary.saveLiveState();
        follower.saveLiveState();
        RulingHeader header = primary.getArchive().findRuling(ROOM, 1);
        follower.getArchive()
                .updateResult(
                        header,
                        "p1",
                        (_, result) -> result.withRank(0, result.judged().withUnexplainedDelay(false)));

        assertThat(primary.getArchive().findResult(header, "p1").judged().evidence())
                .isEqualTo(evidence);
        assertThat(listChecksums(0)).isEqualTo(listChecksums(1));
        // Expected to fail: the log that held the follower's flag is truncated.
        assertThatThrownBy(
                        () -> assertThat(follower.getArchive()
                                        .findResult(header, "p1")
                                        .judged()
                                        .evidence())
                                .isEqualTo(evidence),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    /** Returns the page that a primary of release 0.3.0 logs. */
    private List<StoredValue> readMigrationPage(byte[] afterKey) {
        return stores.getFirst().listValues(ArchiveKeys.PLAYERS.startAfter(afterKey), 1000);
    }

    private void applyRecord(LogRecord record) {
        primary.applyRecord(record);
        follower.applyRecord(LogRecord.read(new BinaryReader(record.encode())));
    }

    private List<Long> listChecksums(int replicaIndex) {
        return listChecksums(replicaIndex, NodeProtocol.VERSION_6);
    }

    private List<Long> listChecksums(int replicaIndex, int protocolVersion) {
        List<Long> checksums = new ArrayList<>();
        byte[] afterKey = new byte[0];
        do {
            StoreDigest digest = StoreDigest.compute(stores.get(replicaIndex), afterKey);
            checksums.add(digest.checksum());
            afterKey = StoreDigest.limitToVersion(digest.nextAfterKey(), protocolVersion);
        } while (afterKey.length > 0);
        return checksums;
    }
}
