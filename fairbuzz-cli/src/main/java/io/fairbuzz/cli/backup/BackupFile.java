package io.fairbuzz.cli.backup;

import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.HistoryOffsets;
import io.fairbuzz.protocol.cluster.ClusterJson;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** A backup: a ZIP file with {@code backup.json} and the {@link BackupPage}s {@code shard-<shard>/<page>}. */
public final class BackupFile implements Closeable {
    /** Version 1 was read without checkpoints. From 3 on, version N may hold values of protocol version N + 1. */
    static final int FORMAT_VERSION = 5;

    static final String INDEX_ENTRY = "backup.json";
    /** {@code pageCounts} is by shard ID. {@code signingKeyId} names the key that signed the cluster's certificates; null in version 1. */
    record Index(
            int formatVersion,
            Map<Integer, Integer> pageCounts,
            @Nullable String signingKeyId) {}

    private final Path path;
    private final ZipFile zip;
    private final Index index;

    BackupFile(Path path) throws IOException {
        this.path = path;
        this.zip = openZip(path);
        try {
            this.index = readIndex(zip);
        } catch (IOException | RuntimeException exception) {
            zip.close();
            throw exception;
        }
    }

    /** Returns the settings of a new cluster that can take the backup. Refuses a damaged file, because that cluster takes no other. */
    public static Map<String, String> readClusterSettings(Path file) throws IOException {
        try (BackupFile backup = new BackupFile(file)) {
            Set<Integer> shards = backup.getPageCounts().keySet();
            for (Map.Entry<Integer, Integer> shard : backup.getPageCounts().entrySet()) {
                for (int page = 0; page < shard.getValue(); page++) {
                    readEntry(backup.zip, getEntryName(shard.getKey(), page));
                }
            }
            return Map.of(
                    "cluster.read_only_shards",
                    shards.stream().map(String::valueOf).collect(Collectors.joining(",")),
                    "cluster.first_shard_id",
                    String.valueOf(HistoryOffsets.generateFirstShardId(Collections.max(shards), new SecureRandom())),
                    "cluster.backup_id",
                    backup.computeId());
        }
    }

    Path getPath() {
        return path;
    }

    /** Returns them in ascending order of shard ID. */
    Map<Integer, Integer> getPageCounts() {
        return new TreeMap<>(index.pageCounts());
    }

    boolean isFromCheckpoints() {
        return index.formatVersion() > 1;
    }

    @Nullable
    String findSigningKeyId() {
        return index.signingKeyId();
    }

    /** For format 1, whose releases left {@link HistoryOffsets#RESERVED_SHARD_COUNT} IDs unused after the shards that they restored. */
    boolean isRestoredShard(int shard) {
        return Collections.max(index.pageCounts().keySet()) >= shard + HistoryOffsets.RESERVED_SHARD_COUNT;
    }

    BackupPage readPage(int shard, int page) throws IOException {
        String name = getEntryName(shard, page);
        try {
            return BackupPage.decode(readEntry(zip, name));
        } catch (MalformedDataException exception) {
            throw new IOException(
                    "cannot read the entry " + name + " of " + path + ": " + exception.getMessage(), exception);
        }
    }

    /** Returns the SHA-256 of the file. */
    String computeId() throws IOException {
        try (DigestInputStream input = new DigestInputStream(Files.newInputStream(path), Sha256.createDigest())) {
            input.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(input.getMessageDigest().digest());
        }
    }

    @Override
    public void close() throws IOException {
        zip.close();
    }

    private static ZipFile openZip(Path file) throws IOException {
        try {
            return new ZipFile(file.toFile());
        } catch (ZipException exception) {
            throw new IOException(file + " is not a complete backup: " + exception.getMessage(), exception);
        }
    }

    /** Returns the protocol version that a reader of the backup's values needs. */
    int getProtocolVersion() {
        return Math.max(NodeProtocol.VERSION_4, index.formatVersion() + 1);
    }

    /** Returns the version of a backup that holds values of {@code protocolVersion}. */
    static int getFormatVersion(int protocolVersion) {
        return protocolVersion - 1;
    }

    private static Index readIndex(ZipFile zip) throws IOException {
        Index index = ClusterJson.decodeValue(readEntry(zip, INDEX_ENTRY), Index.class);
        if (index.formatVersion() < 1 || index.formatVersion() > FORMAT_VERSION) {
            throw new IOException(zip.getName() + " has format_version=" + index.formatVersion()
                    + ", but this release reads 1 to " + FORMAT_VERSION);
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

    static String getEntryName(int shard, int page) {
        return "shard-" + shard + "/" + page;
    }
}
