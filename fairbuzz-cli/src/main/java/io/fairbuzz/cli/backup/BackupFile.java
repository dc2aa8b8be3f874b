package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.files.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** A backup: a ZIP file with {@code backup.json} and the {@link BackupPage}s {@code shard-<shard>/<page>}. */
public final class BackupFile {
    private static final int FORMAT_VERSION = 1;
    private static final String INDEX_ENTRY = "backup.json";

    /** The original cluster may have created shards after the backup; their IDs stay unused. */
    private static final int RESERVED_SHARD_COUNT = 10_000;

    /** Page counts by shard ID. */
    record Index(int formatVersion, Map<Integer, Integer> pageCounts) {}

    private BackupFile() {}

    /** Returns the settings of a new cluster that can take the backup. */
    public static Map<String, String> readClusterSettings(Path file) throws IOException {
        try (ZipFile zip = openZip(file)) {
            Set<Integer> shards = new TreeSet<>(readIndex(zip).pageCounts().keySet());
            return Map.of(
                    "cluster.read_only_shards",
                    shards.stream().map(String::valueOf).collect(Collectors.joining(",")),
                    "cluster.first_shard_id",
                    String.valueOf(Collections.max(shards) + RESERVED_SHARD_COUNT));
        }
    }

    /** Saves every ruling that was committed before this call. {@code file} appears only once it is complete and durable. */
    static Index saveCluster(AdminClient client, Path file) throws IOException, InterruptedException {
        Index index = new Index(FORMAT_VERSION, new TreeMap<>());
        List<Integer> shards = listShards(client);
        DurableFiles.createFile(file, partialFile -> {
            try (ZipOutputStream zip =
                    new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(partialFile)))) {
                zip.setLevel(1);
                for (int shard : shards) {
                    index.pageCounts().put(shard, saveShard(client, shard, zip));
                }
                zip.putNextEntry(new ZipEntry(INDEX_ENTRY));
                zip.write(ClusterJson.encodeValue(index));
            }
        });
        return index;
    }

    /** Idempotent. Pages go in reverse order, so that whatever a value refers to is stored before it. */
    static Index restoreCluster(AdminClient client, Path file) throws IOException, InterruptedException {
        try (ZipFile zip = openZip(file)) {
            Index index = readIndex(zip);
            List<Integer> readOnlyShards = client.waitForCurrentStatus().shards().stream()
                    .filter(shard -> shard.readOnly())
                    .map(shard -> shard.shard())
                    .toList();
            if (!readOnlyShards.containsAll(index.pageCounts().keySet())) {
                throw new IllegalArgumentException("the cluster was not created with --for-backup " + file);
            }
            for (Map.Entry<Integer, Integer> shard : index.pageCounts().entrySet()) {
                for (int page = shard.getValue() - 1; page >= 0; page--) {
                    client.importPage(shard.getKey(), readEntry(zip, getEntryName(shard.getKey(), page)));
                }
            }
            return index;
        }
    }

    private static List<Integer> listShards(AdminClient client) throws IOException, InterruptedException {
        ClusterStatus status = client.waitForCurrentStatus();
        if (status.shards().isEmpty()) {
            throw new IOException("the cluster has no shards yet");
        }
        return status.shards().stream().map(shard -> shard.shard()).toList();
    }

    private static int saveShard(AdminClient client, int shard, ZipOutputStream zip) throws IOException {
        byte[] afterKey = new byte[0];
        for (int page = 0; ; page++) {
            byte[] bytes = client.exportPage(shard, afterKey);
            List<StoredValue> values = BackupPage.decode(bytes).values();
            if (values.isEmpty()) {
                return page;
            }
            zip.putNextEntry(new ZipEntry(getEntryName(shard, page)));
            zip.write(bytes);
            afterKey = values.getLast().key();
        }
    }

    private static ZipFile openZip(Path file) throws IOException {
        try {
            return new ZipFile(file.toFile());
        } catch (ZipException exception) {
            throw new IOException(file + " is not a complete backup: " + exception.getMessage(), exception);
        }
    }

    private static Index readIndex(ZipFile zip) throws IOException {
        Index index = ClusterJson.decodeValue(readEntry(zip, INDEX_ENTRY), Index.class);
        if (index.formatVersion() != FORMAT_VERSION) {
            throw new IOException(zip.getName() + " has format_version=" + index.formatVersion()
                    + ", but this release reads " + FORMAT_VERSION);
        }
        return index;
    }

    private static byte[] readEntry(ZipFile zip, String name) throws IOException {
        ZipEntry entry = zip.getEntry(name);
        if (entry == null) {
            throw new IOException(zip.getName() + " lacks the entry " + name);
        }
        try (InputStream input = zip.getInputStream(entry)) {
            byte[] bytes = input.readAllBytes();
            // ZipFile does not verify checksums.
            CRC32 checksum = new CRC32();
            checksum.update(bytes);
            if (checksum.getValue() != entry.getCrc()) {
                throw new IOException("the entry " + name + " of " + zip.getName() + " is corrupt");
            }
            return bytes;
        }
    }

    private static String getEntryName(int shard, int page) {
        return "shard-" + shard + "/" + page;
    }
}
