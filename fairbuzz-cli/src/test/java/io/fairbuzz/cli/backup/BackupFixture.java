package io.fairbuzz.cli.backup;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.log.RankingBuilder;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.protocol.cluster.ClusterJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** One shard's state machine, from which tests write backup files. */
final class BackupFixture {
    static final QuestionSettings SETTINGS = new QuestionSettings("1", 1, 0, null, null, List.of(), "00");

    final MemoryStore store = new MemoryStore();
    final ShardState state = new ShardState(new Archive(store));

    /** Writes one page for each shard. */
    static Path writeFile(Path file, int formatVersion, Map<Integer, BackupPage> pagesByShard) throws IOException {
        var index = new BackupFile.Index(formatVersion, new TreeMap<>(), null);
        try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
            for (var page : pagesByShard.entrySet()) {
                index.pageCounts().put(page.getKey(), 1);
                zip.putNextEntry(new ZipEntry(BackupFile.getEntryName(page.getKey(), 0)));
                zip.write(page.getValue().encode());
            }
            zip.putNextEntry(new ZipEntry(BackupFile.INDEX_ENTRY));
            zip.write(ClusterJson.encodeValue(index));
        }
        return file;
    }

    void createRoom(String roomId) {
        state.applyRecord(new LogRecord.CreateRoom(roomId, new RoomSettings(1, 2), new RoomMetadata("final", 60)));
    }

    void ruleQuestion(String roomId, int number) {
        ruleQuestion(roomId, number, SETTINGS);
    }

    void ruleQuestion(String roomId, int number, QuestionSettings settings) {
        state.applyRecord(new LogRecord.OpenQuestion(roomId, number, settings));
        Question question = state.findOpenQuestion(roomId, number);
        var close = new CloseEvidence(CloseEvidence.Reason.ALL_RESPONDED, 1, 1, 0, false);
        String digest = RankingBuilder.computeRanking(roomId, question, close.reason(), Ranking.FORMAT)
                .getShared()
                .summary()
                .digest();
        state.applyRecord(
                new LogRecord.Ruling(roomId, number, 0, question.getCutoffMicros(), digest, close, Ranking.FORMAT));
    }

    /** Returns the values whose keys start with {@code firstPrefix} to {@code lastPrefix}, inclusive. */
    List<StoredValue> exportValues(int firstPrefix, int lastPrefix) {
        return state.getArchive().exportValues(new byte[0]).stream()
                .filter(stored -> stored.key()[0] >= firstPrefix && stored.key()[0] <= lastPrefix)
                .toList();
    }

    BackupPage exportPage(int formatVersion) {
        return new BackupPage(formatVersion, exportValues(0, Byte.MAX_VALUE));
    }
}
