package io.fairbuzz.core.scenario;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.LogReplayer;
import io.fairbuzz.core.model.RoomSettings;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPOutputStream;

/**
 * Writes four histories for each seed: a {@link RandomWorkload}, a {@link QuizWorkload}, and the restore of each one's first half. A line holds an
 * entry, its effects and the store's checksum. An empty line ends a history.
 */
final class LogFixtureWriter {
    private static final int PAGE_VALUE_COUNT = 16;
    private static final Set<Class<?>> RESTORED_RECORD_TYPES = Set.of(
            LogRecord.Judge.class,
            LogRecord.ReleaseRuling.class,
            LogRecord.DisqualifyInShow.class,
            LogRecord.ApplyShowVerdict.class,
            LogRecord.CloseRoom.class,
            LogRecord.DeleteRoom.class,
            LogRecord.StartPlayerErasure.class,
            LogRecord.ContinuePlayerErasure.class,
            LogRecord.AdvanceRetentionClock.class,
            LogRecord.ExpireRoom.class);

    private static PrintStream output;
    private static LogReplayer follower;
    private static List<byte[]> appliedEntries;

    private static final class ApplyException extends RuntimeException {
        ApplyException(RuntimeException cause) {
            super(cause);
        }
    }

    public static void main(String[] arguments) throws IOException {
        try (var stream = new PrintStream(new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0]))))) {
            output = stream;
            for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
                int seed = index;
                List<byte[]> entries = writeHistory(() -> {
                    new RandomWorkload(seed, follower.getState()).runSteps();
                    commitRareRecords();
                });
                writeHistory(() -> restoreFirstHalf(entries));
                List<byte[]> quizEntries = writeHistory(() -> new QuizWorkload(seed).runSteps());
                writeHistory(() -> restoreFirstHalf(quizEntries));
            }
        }
    }

    /** Returns {@code entry}. */
    static byte[] recordCommit(byte[] entry) {
        String entryHex = HexFormat.of().formatHex(entry);
        try {
            output.println(String.join(" ", entryHex, follower.applyEntry(entry), follower.computeChecksum()));
        } catch (RuntimeException exception) {
            output.println(String.join(" ", entryHex, LogReplayer.THREW, LogReplayer.THREW));
            throw new ApplyException(exception);
        }
        appliedEntries.add(entry);
        return entry;
    }

    private static List<byte[]> writeHistory(Runnable workload) {
        follower = new LogReplayer();
        appliedEntries = new ArrayList<>();
        try {
            workload.run();
        } catch (ApplyException exception) {
            System.err.println("A history ends with " + exception.getCause());
        }
        output.println();
        return appliedEntries;
    }

    /** The import is followed by those records of the second half that a restored shard can log. */
    private static void restoreFirstHalf(List<byte[]> entries) {
        LogReplayer original = new LogReplayer();
        entries.subList(0, entries.size() / 2).forEach(original::applyEntry);
        Archive archive = original.getState().getArchive();
        List<StoredValue> values = archive.exportValues(new byte[0]);
        for (int index = 0; !values.isEmpty(); index++) {
            List<StoredValue> page = values.subList(0, Math.min(values.size(), PAGE_VALUE_COUNT));
            values = archive.exportValues(page.getLast().key());
            commitRecord(new LogRecord.ImportPage(new RestorePage("backup", index, values.isEmpty(), 0, page)));
        }
        entries.stream()
                .skip(entries.size() / 2)
                .flatMap(entry -> LogEntry.decode(entry).records().stream())
                .filter(record -> RESTORED_RECORD_TYPES.contains(record.getClass()))
                .forEach(LogFixtureWriter::commitRecord);
    }

    /** Commits the records that {@link RandomWorkload} does not cause. */
    private static void commitRareRecords() {
        String roomId = "r0-zzzzzzzzzzzzzzzz";
        commitRecord(new LogRecord.MarkHistoryLoss(follower.getState().getEpoch() + 1, true, 1L << 43));
        commitRecord(new LogRecord.CreateRoom(roomId, new RoomSettings(100_000, 500_000)));
        commitRecord(new LogRecord.InvitePlayers(roomId, List.of("ana")));
        commitRecord(new LogRecord.SeatPlayer(roomId, "ben", 1));
        commitRecord(new LogRecord.MarkSessionEnd(roomId, "ben", true));
        commitRecord(new LogRecord.StartPlayerErasure(roomId, "ana"));
        commitRecord(new LogRecord.RestartPlayerErasure(roomId, "ana"));
        commitRecord(new LogRecord.CloseRoom(roomId, true));
    }

    private static void commitRecord(LogRecord record) {
        recordCommit(LogEntry.startEntry(1).writeValue(record).toByteArray());
    }
}
