package io.fairbuzz.cli.backup;

import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.protocol.cluster.ClusterJson;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Writes a {@link BackupFile}. */
final class BackupWriter implements Closeable {
    /** One shard's encoded {@link BackupPage}s. */
    @FunctionalInterface
    interface PageSource {
        /** An empty page is the last. */
        byte[] readPage(byte[] afterKey) throws IOException;

        /** Returns the number of pages before the empty one. */
        default int copyPages(PageSink sink) throws IOException {
            byte[] afterKey = new byte[0];
            for (int index = 0; ; index++) {
                byte[] page = readPage(afterKey);
                List<StoredValue> values = BackupPage.decode(page).values();
                if (values.isEmpty()) {
                    return index;
                }
                sink.writePage(index, page);
                afterKey = values.getLast().key();
            }
        }
    }

    @FunctionalInterface
    interface PageSink {
        void writePage(int index, byte[] page) throws IOException;
    }

    private final ZipOutputStream zip;
    private final Map<Integer, Integer> pageCounts = new TreeMap<>();

    BackupWriter(Path file) throws IOException {
        zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
        zip.setLevel(1);
    }

    void writeShard(int shard, PageSource source) throws IOException {
        pageCounts.put(shard, source.copyPages((index, page) -> {
            zip.putNextEntry(new ZipEntry(BackupFile.getEntryName(shard, index)));
            zip.write(page);
        }));
    }

    /** Call after the last shard. */
    void writeIndex(int formatVersion, String signingKeyId) throws IOException {
        zip.putNextEntry(new ZipEntry(BackupFile.INDEX_ENTRY));
        zip.write(ClusterJson.encodeValue(new BackupFile.Index(formatVersion, pageCounts, signingKeyId)));
    }

    @Override
    public void close() throws IOException {
        zip.close();
    }
}
