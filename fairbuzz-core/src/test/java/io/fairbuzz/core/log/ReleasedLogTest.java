package io.fairbuzz.core.log;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.NodeProtocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replays the logs that {@code tools/log-fixture} took from releases 0.3.0 to 0.6.0. Each record must have the effect, and each snapshot the
 * bytes, that it had there, or replicas diverge in an upgrade. An entry whose apply threw there must apply.
 */
class ReleasedLogTest {
    private static final Path FIXTURE_FILE =
            Path.of(System.getProperty("log.fixture", "src/test/resources/release-0.3.0-logs.txt.gz"));

    private static final Path FORMAT_4_FIXTURE_FILE = Path.of("src/test/resources/release-0.4.0-logs.txt.gz");
    private static final Path FORMAT_5_FIXTURE_FILE = Path.of("src/test/resources/release-0.5.0-logs.txt.gz");
    private static final Path FORMAT_6_FIXTURE_FILE = Path.of("src/test/resources/release-0.6.0-logs.txt.gz");

    enum ActionAfterEntry {
        NONE,
        SNAPSHOT,
        RESTART
    }

    private record AppliedEntry(String entryHex, String effects, String checksum) {
        static AppliedEntry parseLine(String line) {
            String[] fields = line.split(" ", -1);
            return new AppliedEntry(fields[0], fields[1], fields[2]);
        }

        byte[] getBytes() {
            return HexFormat.of().parseHex(entryHex);
        }

        boolean hasThrown() {
            return effects.equals(LogReplayer.THREW);
        }
    }

    @ParameterizedTest
    @EnumSource
    void replayStoresTheSameBytes(ActionAfterEntry action) throws IOException {
        List<List<AppliedEntry>> histories = new ArrayList<>(readHistories(FIXTURE_FILE));
        histories.addAll(readHistories(FORMAT_4_FIXTURE_FILE));
        histories.addAll(readHistories(FORMAT_5_FIXTURE_FILE));
        histories.addAll(readHistories(FORMAT_6_FIXTURE_FILE));
        for (int historyIndex = 0; historyIndex < histories.size(); historyIndex++) {
            List<AppliedEntry> history = histories.get(historyIndex);
            int lastAppliedIndex = history.size() - (history.getLast().hasThrown() ? 2 : 1);
            LogReplayer replayer = new LogReplayer();
            for (int index = 0; index <= lastAppliedIndex; index++) {
                AppliedEntry expected = history.get(index);
                Object[] location = {historyIndex, index, LogEntry.decode(expected.getBytes())};
                assertThat(replayer.applyEntry(expected.getBytes()))
                        .as("effects in history %d of entry %d: %s", location)
                        .isEqualTo(expected.effects());
                if (action != ActionAfterEntry.NONE || index == lastAppliedIndex) {
                    assertThat(replayer.computeChecksum())
                            .as("checksum in history %d after entry %d: %s", location)
                            .isEqualTo(expected.checksum());
                }
                if (action == ActionAfterEntry.RESTART) {
                    replayer.restartFromSnapshot();
                }
            }
            if (history.getLast().hasThrown()) {
                replayer.applyEntry(history.getLast().getBytes());
            }
        }
    }

    /** A replica takes a committed record of version 6 for the end of the upgrade. */
    @Test
    void noRecordOfAnEarlierReleaseHasProtocolVersionSix() throws IOException {
        for (Path file : List.of(FIXTURE_FILE, FORMAT_4_FIXTURE_FILE, FORMAT_5_FIXTURE_FILE)) {
            assertThat(readHistories(file).stream()
                            .flatMap(List::stream)
                            .flatMap(entry -> LogEntry.decode(entry.getBytes()).records().stream())
                            .filter(record -> record.getProtocolVersion() >= NodeProtocol.VERSION_6)
                            .limit(3))
                    .isEmpty();
        }
    }

    @Test
    void everyRecordTypeOfTheReleaseTakesEffect() throws IOException {
        assertThat(listEffectiveTypes(FIXTURE_FILE))
                .contains(
                        LogRecord.SeatPlayer.class,
                        LogRecord.MarkPresence.class,
                        LogRecord.UnseatPlayer.class,
                        LogRecord.OpenQuestion.class,
                        LogRecord.BindAnswer.class,
                        LogRecord.BindPass.class,
                        LogRecord.MarkPromptWithheld.class,
                        LogRecord.Ruling.class,
                        LogRecord.ConfirmLeadership.class,
                        LogRecord.MarkClock.class,
                        LogRecord.MarkServedTime.class,
                        LogRecord.CreateRoom.class,
                        LogRecord.ClaimRoomId.class,
                        LogRecord.InvitePlayers.class,
                        LogRecord.SetBan.class,
                        LogRecord.RemovePlayer.class,
                        LogRecord.Judge.class,
                        LogRecord.CloseRoom.class,
                        LogRecord.DeleteRoom.class,
                        LogRecord.AdvanceRetentionClock.class,
                        LogRecord.CheckExpiry.class,
                        LogRecord.ImportPage.class,
                        LogRecord.MigrateRoster.class,
                        LogRecord.StartPlayerErasure.class,
                        LogRecord.ContinuePlayerErasure.class,
                        LogRecord.AnnounceMedia.class);
    }

    @Test
    void formatFourFixtureHoldsEveryNewRecordTag() throws IOException {
        assertThat(readHistories(FORMAT_4_FIXTURE_FILE).stream()
                        .flatMap(List::stream)
                        .flatMap(entry -> LogEntry.decode(entry.getBytes()).records().stream())
                        .map(record -> Byte.toUnsignedInt(record.encode()[0]))
                        .distinct())
                .contains(30, 62, 63, 64, 71, 72, 80, 85, 86, 110, 111, 120);
    }

    @Test
    void formatFiveFixtureHoldsEveryRecordOfProtocolFive() throws IOException {
        assertThat(readHistories(FORMAT_5_FIXTURE_FILE).stream()
                        .flatMap(List::stream)
                        .flatMap(entry -> LogEntry.decode(entry.getBytes()).records().stream())
                        .filter(record -> record.getProtocolVersion() > NodeProtocol.VERSION_4))
                .allMatch(record -> record.getProtocolVersion() == NodeProtocol.VERSION_5)
                .<Class<?>>map(LogRecord::getClass)
                .contains(
                        LogRecord.OpenQuestion.class,
                        LogRecord.BindAnswer.class,
                        LogRecord.Ruling.class,
                        LogRecord.ReleaseRuling.class,
                        LogRecord.ContinuePlayerErasure.class);
    }

    @Test
    void formatSixFixtureAppliesEveryNewRecordType() throws IOException {
        assertThat(listEffectiveTypes(FORMAT_6_FIXTURE_FILE))
                .contains(LogRecord.ShowRecord.class.getPermittedSubclasses())
                .contains(
                        LogRecord.ReleaseRuling.class,
                        LogRecord.MarkArchived.class,
                        LogRecord.MarkRejoin.class,
                        LogRecord.MarkTimeout.class,
                        LogRecord.SendMessage.class,
                        LogRecord.SetJoinCode.class,
                        LogRecord.AddGuest.class);
    }

    private static Set<Class<?>> listEffectiveTypes(Path file) throws IOException {
        Set<Class<?>> effectiveTypes = new HashSet<>();
        for (AppliedEntry entry :
                readHistories(file).stream().flatMap(List::stream).toList()) {
            List<LogRecord> records = LogEntry.decode(entry.getBytes()).records();
            for (int index = 0; index < records.size() && !entry.hasThrown(); index++) {
                if (entry.effects().charAt(index) == '1' || records.get(index) instanceof LogRecord.ConfirmLeadership) {
                    effectiveTypes.add(records.get(index).getClass());
                }
            }
        }
        return effectiveTypes;
    }

    private static List<List<AppliedEntry>> readHistories(Path file) throws IOException {
        try (var input = new GZIPInputStream(Files.newInputStream(file))) {
            return Arrays.stream(new String(input.readAllBytes(), US_ASCII).split("\n\n"))
                    .map(history -> history.lines().map(AppliedEntry::parseLine).toList())
                    .toList();
        }
    }
}
