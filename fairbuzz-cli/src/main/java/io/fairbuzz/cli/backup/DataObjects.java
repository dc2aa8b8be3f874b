package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.backup.ArchiveCommit.ObjectRun;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.ChangePages;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects that hold an archive's {@link ChangePages}. Each is a list of compressed pages. Its name starts with a commit's sequence, so that
 * it expires even if no commit refers to it.
 */
record DataObjects(ObjectStore store) {
    /** Each takes up to about 30 MB of heap. */
    static final int MAX_CONCURRENT_READ_COUNT = 8;

    private static final String GROUP = "data";
    /** Before compression, because a reader holds whole objects. */
    static final int OBJECT_BYTES = 8 * 1024 * 1024;

    private static final Pattern NAME = Pattern.compile("([0-9]{12})-[0-9a-f-]{36}-[0-9]+");

    record ShardPage(int shard, BackupPage page) {}

    /** Writes one {@link ObjectRun}, and reads each object back. Thread-safe. */
    final class RunWriter {
        private final String name;
        private final List<byte[]> pages = new ArrayList<>();
        private int pageBytes;
        private int objectCount;

        private RunWriter(long sequence) {
            this.name = String.format(Locale.ROOT, "%012d-%s", sequence, UUID.randomUUID());
        }

        /** {@code page} is an encoded {@link BackupPage}. */
        void addPage(int shard, byte[] page) throws IOException {
            byte[] compressed = Gzip.compressBytes(
                    new BinaryWriter().writeNumber(shard).writeBytes(page).toByteArray());
            synchronized (this) {
                pages.add(compressed);
                pageBytes += page.length;
                if (pageBytes >= OBJECT_BYTES) {
                    writeObject();
                }
            }
        }

        synchronized ObjectRun finishRun() throws IOException {
            if (!pages.isEmpty()) {
                writeObject();
            }
            return new ObjectRun(name, objectCount);
        }

        private void writeObject() throws IOException {
            BinaryWriter writer = new BinaryWriter().writeNumber(pages.size());
            pages.forEach(writer::writeBytes);
            String objectName = name + "-" + objectCount;
            byte[] content = writer.toByteArray();
            store.putObject(GROUP, objectName, content);
            if (!Arrays.equals(content, store.findObject(GROUP, objectName))) {
                throw new IOException(store + " does not return the bytes just written to " + GROUP + "/" + objectName);
            }
            objectCount++;
            pages.clear();
            pageBytes = 0;
        }
    }

    RunWriter startRun(long sequence) {
        return new RunWriter(sequence);
    }

    List<ShardPage> readObject(ObjectRun run, int index) throws IOException {
        String name = run.name() + "-" + index;
        String description = GROUP + "/" + name + " of " + store;
        byte[] content = store.findObject(GROUP, name);
        if (content == null) {
            throw new IOException("the object " + description + " is missing");
        }
        try {
            BinaryReader object = new BinaryReader(content);
            List<ShardPage> pages = new ArrayList<>();
            for (byte[] compressed : object.readList(BinaryReader::readBytes)) {
                BinaryReader reader = new BinaryReader(Gzip.decompressBytes(compressed, description));
                pages.add(new ShardPage(reader.readInt(), BackupPage.decode(reader.readBytes())));
            }
            if (object.hasRemaining()) {
                throw new MalformedDataException("bytes follow its last page");
            }
            return pages;
        } catch (MalformedDataException exception) {
            throw new IOException("the object " + description + " is corrupt: " + exception.getMessage(), exception);
        }
    }

    void deleteRun(ObjectRun run) throws IOException {
        for (int index = 0; index < run.objectCount(); index++) {
            store.deleteObject(GROUP, run.name() + "-" + index);
        }
    }

    void deleteBefore(long sequence) throws IOException {
        for (String name : store.listNames(GROUP, Integer.MAX_VALUE)) {
            Matcher matcher = NAME.matcher(name);
            if (matcher.matches() && Long.parseLong(matcher.group(1)) < sequence) {
                store.deleteObject(GROUP, name);
            }
        }
    }
}
