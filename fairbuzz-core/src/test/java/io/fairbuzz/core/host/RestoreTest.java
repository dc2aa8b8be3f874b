package io.fairbuzz.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.HeaderRepair;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostReply.Reason;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored shard's state machine and the requests that it serves. */
class RestoreTest {
    private static final RoomSettings SETTINGS = new RoomSettings(1, 2);
    private static final HostRequest READ_ROOM = new HostRequest.GetRoom("open");

    private final ShardState original = new ShardState(new Archive(new MemoryStore()));
    private ShardState restored = new ShardState(new Archive(new MemoryStore()));

    @BeforeEach
    void playRooms() {
        playRoom("open");
        playRoom("closed");
        original.applyRecord(new LogRecord.CloseRoom("closed", true));
    }

    @Test
    void importsOneBackupInOrderAndServesNothingBeforeItsEnd() {
        assertThat(findRefusal(READ_ROOM)).isEqualTo(Reason.RESTORE_INCOMPLETE);
        assertThat(importPage("a", 1, true, List.of())).isFalse();
        assertThat(importPage("a", 0, false, exportValues(original))).isTrue();
        assertThat(importPage("b", 1, true, List.of())).isFalse();
        assertThat(findRefusal(READ_ROOM)).isEqualTo(Reason.RESTORE_INCOMPLETE);
        assertThat(findRefusal(new HostRequest.CreateCheckpoint())).isEqualTo(Reason.RESTORE_INCOMPLETE);
        assertThat(findRefusal(new HostRequest.FindRoomClaim("00"))).isEqualTo(Reason.RESTORE_INCOMPLETE);

        assertThat(importPage("a", 1, true, List.of())).isTrue();
        assertThat(findRefusal(READ_ROOM)).isNull();
        restored.applyRecord(new LogRecord.CloseRoom("open", true));
        for (int index = 0; index < 3; index++) {
            assertThat(importPage("a", index, true, exportValues(original))).isFalse();
        }
        assertThat(restored.findRoom("open").isClosed()).isTrue();
    }

    @Test
    void acceptsOnlyCommandsAboutWhatTheBackupHolds() {
        importPage("a", 0, true, exportValues(original));

        assertThat(findRefusal(new HostRequest.Judge("open", 1, null, ""))).isNull();
        assertThat(findRefusal(new HostRequest.CreateRoom("open", SETTINGS))).isNull();
        assertThat(findRefusal(new HostRequest.Judge("open", 2, null, ""))).isEqualTo(Reason.NOT_IN_BACKUP);
        assertThat(findRefusal(new HostRequest.CreateRoom("later", SETTINGS))).isEqualTo(Reason.NOT_IN_BACKUP);
        assertThat(findRefusal(new HostRequest.ReserveTokens("open", 1, List.of())))
                .isEqualTo(Reason.READ_ONLY);
    }

    @Test
    void feedGapsAndMarksSurviveARestartAndASecondRestore() {
        importPage("a", 0, true, exportValues(original));
        assertThat(mayLackJudgements("open")).isTrue();
        restored.saveLiveState();
        restored = new ShardState(restored.getArchive());
        restored.applyRecord(new LogRecord.CloseRoom("open", true));
        long closePosition = restored.getFeedLength();
        List<StoredValue> secondBackup = exportValues(restored);
        restored = new ShardState(new Archive(new MemoryStore()));
        importPage("b", 0, true, secondBackup);

        assertThat(mayLackJudgements("open")).isTrue();
        assertThat(mayLackJudgements("closed")).isFalse();
        restored.applyRecord(new LogRecord.DeleteRoom("closed", true));
        assertThat(((HostReply.FeedPage) readFeed(0)).events())
                .map(ListedEvent::position)
                .containsExactly(1L, 2L, 3L, closePosition, restored.getFeedLength());
        assertThat(((HostReply.FeedPage) readFeed(3)).events()).hasSize(2);
        assertThat(readFeed(4)).isEqualTo(new HostReply.CursorNotInBackup(3));
        assertThat(readFeed(closePosition + 1)).isEqualTo(new HostReply.CursorNotInBackup(closePosition));
    }

    @Test
    void anImportOfAnEarlierReleaseIsServedAndTakesNoOtherBackup() {
        restored.applyRecord(new LogRecord.ImportValues(exportValues(original)));

        assertThat(findRefusal(READ_ROOM)).isNull();
        assertThat(importPage("a", 0, true, List.of())).isFalse();
        assertThat(importPage(RestorePage.UNRECORDED_BACKUP_ID, 0, true, List.of()))
                .isTrue();
        assertThat(findRefusal(new HostRequest.CloseRoom("open"))).isNull();
    }

    @Test
    void anOpenRoomGetsAWholeRetentionPeriod() {
        for (int tick = 0; tick < 100; tick++) {
            original.applyRecord(new LogRecord.AdvanceRetentionClock());
        }
        importPage("a", 0, true, exportValues(original));
        assertThat(restored.findRoom("open").isExpired(106)).isFalse();
        restored.applyRecord(new LogRecord.Judge("open", 1, null, ""));

        assertThat(restored.findRoom("open").isExpired(106)).isFalse();
        assertThat(restored.findRoom("open").isExpired(107)).isTrue();
    }

    @Test
    void correctsTheStaleAndMissingHeadersOfABackupWithoutCheckpoints() {
        original.applyRecord(new LogRecord.CreateRoom("stale", SETTINGS));
        List<StoredValue> values = new ArrayList<>(exportValues(original).subList(0, 3));
        for (String roomId : List.of("stale", "missing")) {
            playRoom(roomId);
            original.applyRecord(new LogRecord.CloseRoom(roomId, true));
        }
        values.addAll(exportValues(original).stream().skip(4).toList()); // All but the four headers.
        HeaderRepair repair = new HeaderRepair(SETTINGS);
        values.forEach(repair::addValue);
        importPage("a", 0, false, values);
        assertThat(restored.findRoom("stale").getLastRuled()).isZero();
        importPage("a", 1, true, repair.listCorrections());

        assertThat(repair.listCorrections()).hasSize(2);
        assertThat(List.of("stale", "missing"))
                .map(restored::findRoom)
                .allMatch(room -> room.isClosed() && room.getLastRuled() == 1);
    }

    @Test
    void retentionKeepsARoomWhoseHeaderWasMissing() {
        List<StoredValue> values = exportValues(original).stream().skip(2).toList(); // All but the headers.
        HeaderRepair repair = new HeaderRepair(SETTINGS);
        values.forEach(repair::addValue);
        importPage("a", 0, false, values);
        importPage("a", 1, true, repair.listCorrections());
        restored.applyRecord(new LogRecord.AdvanceRetentionClock());

        assertThat(restored.getArchive().getRooms().listExpiries(9))
                .hasSize(2)
                .noneMatch(expiry -> restored.applyRecord(new LogRecord.ExpireRoom(expiry)));
        assertThat(restored.findRoom("open").isClosed()).isFalse();
    }

    @Test
    void twoRestoresOfAFeedThatIsAheadOfTheRandomPositionResumeAtDistantPositions() {
        long lastPosition = 1L << 51;
        List<Long> positions = Stream.of(lastPosition + 1_000_000, lastPosition + 2_000_000)
                .map(position -> new RestorePage("a", 1, true, position, List.of()))
                .map(page -> restored.getArchive()
                        .getRestore()
                        .raiseResumePosition(page, lastPosition)
                        .minResumePosition())
                .toList();

        assertThat(positions.getFirst()).isGreaterThan(lastPosition + (1L << 32));
        assertThat(positions.getLast() - positions.getFirst()).isEqualTo(1_000_000);
    }

    private void playRoom(String roomId) {
        original.applyRecord(new LogRecord.CreateRoom(roomId, SETTINGS, new RoomMetadata(null, 60)));
        original.applyRecord(
                new LogRecord.OpenQuestion(roomId, 1, new QuestionSettings("1", 1, 0, null, null, List.of(), "00")));
        RoomCommandsTest.ruleQuestion(original, roomId);
    }

    private static List<StoredValue> exportValues(ShardState state) {
        return state.getArchive().exportValues(new byte[0]);
    }

    private boolean importPage(String backupId, int index, boolean isLast, List<StoredValue> values) {
        LogRecord record = new LogRecord.ImportPage(new RestorePage(backupId, index, isLast, 0, values));
        return restored.applyRecord(LogRecord.read(new BinaryReader(record.encode())));
    }

    private Reason findRefusal(HostRequest request) {
        return RestoreGate.findRefusal(restored, true, request, NodeProtocol.VERSION_4);
    }

    private boolean mayLackJudgements(String roomId) {
        return ((HostReply.QuestionList) answerQuery(new HostRequest.GetQuestion(roomId, 1)))
                .questions()
                .getFirst()
                .judgementsMayBeMissing();
    }

    private HostReply readFeed(long after) {
        return answerQuery(new HostRequest.GetFeed(after, 9, 0, false));
    }

    private HostReply answerQuery(HostRequest request) {
        return HostReply.read(new BinaryReader(
                new HostQueries(restored, true).answerQuery(request, "n1").encode()));
    }
}
