package io.fairbuzz.server.replication.recovery;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.fairbuzz.core.recovery.DiskProof;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a {@link ReplicaWatermark} in shared memory, which no disk image or backup contains. The file is three longs
 * (term and log position) and JSON. Where it is unavailable, nothing is stored. Not thread-safe.
 */
public final class WatermarkFile implements WatermarkStore {
    private static final Logger LOG = LoggerFactory.getLogger(WatermarkFile.class);
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final Path UPTIME_FILE = Path.of("/proc/uptime");
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");
    private static final int HEADER_BYTES = 3 * Long.BYTES;
    private static final Duration MIN_ORPHAN_AGE = Duration.ofMinutes(2);

    /**
     * The JSON part of the file.
     *
     * @param renewed false from release 0.4.0, whose idle replicas never write, so that the age of their files means nothing
     * @param uptimeMillis the time of the write since the boot; null from release 0.5.0
     * @param witnessedProof replaces {@code incarnations} if the proof has witnesses, which release 0.5.0 would ignore
     */
    private record Body(
            String replicaDirectory,
            List<Long> incarnations,
            long lastIncarnation,
            int memberCount,
            @Nullable String clusterId,
            boolean renewed,
            @Nullable Long uptimeMillis,
            @Nullable DiskProof witnessedProof) {}

    private record OpenFile(Path path, RandomAccessFile output) {}

    private final Path replicaDirectory;
    private Content previousContent = Content.EMPTY;
    private long previousContentAgeMillis;
    private long lastUptimeMillis;
    private volatile @Nullable OpenFile openFile;

    public WatermarkFile(String nodeId, Path replicaDirectory) {
        this.replicaDirectory = replicaDirectory.toAbsolutePath();
        try {
            Path path = findPath(nodeId, this.replicaDirectory);
            byte[] bytes = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
            readPreviousContent(path, bytes);
            try {
                openFile = replaceFile(path, bytes);
            } catch (IOException _) {
                // This process must not run beside a proof that it cannot update. The deletion also frees a page.
                Files.deleteIfExists(path);
                openFile = replaceFile(path, bytes);
            }
        } catch (IOException | UnsupportedOperationException e) {
            LOG.warn(
                    "After a restart, the replica in {} will wait for its other members: {}",
                    replicaDirectory,
                    e.toString());
        }
    }

    /** An earlier process that is still alive keeps writing to the unlinked file. A start that fails leaves {@code bytes} and their age. */
    private OpenFile replaceFile(Path path, byte[] bytes) throws IOException {
        Path copy = Files.write(path.resolveSibling(path.getFileName() + ".new"), bytes);
        Files.setLastModifiedTime(copy, FileTime.fromMillis(System.currentTimeMillis() - previousContentAgeMillis));
        Files.move(copy, path, StandardCopyOption.ATOMIC_MOVE);
        return new OpenFile(path, new RandomAccessFile(path.toFile(), "rw"));
    }

    public static Path findPath(String nodeId, Path replicaDirectory) throws IOException {
        return createPrivateDirectory(replicaDirectory).resolve(getFileName(nodeId, replicaDirectory));
    }

    private static String getFileName(String nodeId, Path replicaDirectory) {
        String key = nodeId + ":" + replicaDirectory.toAbsolutePath();
        return UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)) + "-v1";
    }

    /** Deletes the files of the user who owns {@code replicaDirectory} whose replicas no longer exist. Keeps those of {@code nodeId}, whose disk may be replaced again. */
    public static void deleteOrphans(String nodeId, Path replicaDirectory) {
        try {
            Instant maxModificationTime = Instant.now().minus(MIN_ORPHAN_AGE);
            for (Path path : Directories.listFiles(createPrivateDirectory(replicaDirectory))) {
                if (Files.getLastModifiedTime(path).toInstant().isBefore(maxModificationTime)
                        && isOrphan(path, nodeId)
                        && !hasRecentUptime(decodeBody(Files.readAllBytes(path)))) {
                    Files.deleteIfExists(path);
                }
            }
        } catch (IOException | UnsupportedOperationException e) {
            LOG.debug("Cannot delete the watermarks of deleted replicas", e);
        }
    }

    /** The wall clock may have stepped forward while another node's disk is being replaced. */
    private static boolean hasRecentUptime(@Nullable Body body) throws IOException {
        return body != null
                && body.uptimeMillis() != null
                && readUptimeMillis() - body.uptimeMillis() < MIN_ORPHAN_AGE.toMillis();
    }

    /** Returns {@code CLOCK_BOOTTIME}, which all processes share and nobody can set. Shared memory outlasts no boot. */
    private static long readUptimeMillis() throws IOException {
        return Math.round(
                1000 * Double.parseDouble(Files.readString(UPTIME_FILE).split(" ", 2)[0]));
    }

    public static boolean isOrphan(Path path, String localNodeId) throws IOException {
        Body body = decodeBody(Files.readAllBytes(path));
        if (body == null) {
            return true;
        }
        Path directory = Path.of(body.replicaDirectory());
        return Files.notExists(directory) && !path.endsWith(getFileName(localNodeId, directory));
    }

    /** For any thread. */
    public boolean isOpen() {
        return openFile != null;
    }

    @Override
    public Content getPreviousContent() {
        return previousContent;
    }

    @Override
    public long getPreviousContentAgeMillis() {
        return previousContentAgeMillis;
    }

    @Override
    public void writeWatermark(long term, LogPosition position) throws IOException {
        writeBytes(encodeHeader(term, position, 0).array());
    }

    /** A shorter body leaves bytes after its end, which the decoder ignores. Creates the file again if it has been deleted. */
    @Override
    public void writeContent(Content content) throws IOException {
        if (openFile == null) {
            return;
        }
        try {
            if (Files.notExists(openFile.path)) {
                openFile = recreateFile(openFile);
            }
            lastUptimeMillis = readUptimeMillis();
        } catch (IOException e) {
            LOG.debug("Cannot renew {}", openFile.path, e);
        }
        boolean witnessed = !content.witnesses().isEmpty();
        byte[] body = ClusterJson.encodeValue(new Body(
                replicaDirectory.toString(),
                witnessed ? List.of() : content.incarnations(),
                content.lastIncarnation(),
                content.memberCount(),
                content.clusterId(),
                true,
                lastUptimeMillis,
                witnessed ? new DiskProof(content.incarnations(), content.witnesses()) : null));
        writeBytes(encodeHeader(content.term(), content.position(), body.length)
                .put(body)
                .array());
    }

    private OpenFile recreateFile(OpenFile deleted) throws IOException {
        createPrivateDirectory(replicaDirectory);
        OpenFile created = new OpenFile(
                deleted.path,
                new RandomAccessFile(Files.createFile(deleted.path).toFile(), "rw"));
        deleted.output.close();
        return created;
    }

    @Override
    public void close() throws IOException {
        if (openFile != null) {
            openFile.output.close();
            openFile = null;
        }
    }

    /** Throws only if the file is outdated and cannot be deleted. */
    private void writeBytes(byte[] bytes) throws IOException {
        if (openFile == null) {
            return;
        }
        try {
            openFile.output.seek(0);
            openFile.output.write(bytes);
        } catch (IOException e) {
            LOG.warn("Deleting {}, which cannot be written: {}", openFile.path, e.toString());
            Files.deleteIfExists(openFile.path);
            close();
        }
    }

    private static ByteBuffer encodeHeader(long term, LogPosition position, int bodyBytes) {
        return ByteBuffer.allocate(HEADER_BYTES + bodyBytes)
                .putLong(term)
                .putLong(position.term())
                .putLong(position.index());
    }

    private void readPreviousContent(Path path, byte[] bytes) throws IOException {
        Body body = decodeBody(bytes);
        if (body == null) {
            return;
        }
        ByteBuffer header = ByteBuffer.wrap(bytes);
        DiskProof proof =
                Objects.requireNonNullElse(body.witnessedProof(), new DiskProof(body.incarnations(), List.of()));
        if (body.renewed()) {
            // Only the wall clock can show that a virtual machine was paused, and only the uptime that it was set back.
            previousContentAgeMillis = Math.max(
                    Math.abs(System.currentTimeMillis() - path.toFile().lastModified()),
                    body.uptimeMillis() == null ? 0 : Math.abs(readUptimeMillis() - body.uptimeMillis()));
        }
        previousContent = new Content(
                header.getLong(),
                new LogPosition(header.getLong(), header.getLong()),
                proof.incarnations(),
                proof.witnesses(),
                body.lastIncarnation(),
                body.memberCount(),
                body.clusterId());
    }

    /** Returns null if the process ended before it had written the body. */
    private static @Nullable Body decodeBody(byte[] bytes) {
        try {
            return bytes.length <= HEADER_BYTES
                    ? null
                    : ClusterJson.decodeValue(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length), Body.class);
        } catch (UncheckedIOException _) {
            return null;
        }
    }

    /** Every user may create entries in {@link #SHARED_MEMORY}, so an existing one is verified. */
    private static Path createPrivateDirectory(Path replicaDirectory) throws IOException {
        if (!Files.getFileStore(SHARED_MEMORY).type().equals("tmpfs")) {
            throw new IOException(SHARED_MEMORY + " is not a tmpfs");
        }
        Object userId = Files.getAttribute(replicaDirectory, "unix:uid");
        Path directory = Files.createDirectories(
                SHARED_MEMORY.resolve("fairbuzz-" + userId), PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        if (!userId.equals(Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS))
                || !Files.getPosixFilePermissions(directory, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
            throw new IOException(directory + " must belong to uid=" + userId + " and have mode 700");
        }
        return directory;
    }
}
