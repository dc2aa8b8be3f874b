package io.fairbuzz.server.transport;

import io.fairbuzz.server.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the processes that have the same node ID and advertised address, which together form a key. Each has a higher generation
 * than its predecessors. A node stores a process's generation before it gives that process a report, and then refuses all lower
 * ones. Those reports intersect every quorum, so a predecessor that resumes commits nothing. See
 * journal/decisions/process-generations.md. Thread-safe.
 */
public final class ProcessGenerations {
    static final int MAX_STORED_COUNT = 512;
    private static final String FILE_NAME = "process-generations";
    private static final long MAX_CLOCK_SECONDS = 1L << 32;
    private static final long MAX_RANDOM_INCREMENT = 1L << 30;

    private record Content(Map<String, Long> generationsByKey) {}

    private final Path file;
    private final String localKey;
    private final Executor writeExecutor;
    private final BiConsumer<String, @Nullable Throwable> onFatalError;
    private final Object writeLock = new Object();

    /** Includes what peers have stated about third nodes, which restores the refusals after the loss of this node's disk. */
    private final Map<String, Long> highestGenerations = new ConcurrentHashMap<>();

    /** This process and those with which the node has replicated, in the order of their acceptance. */
    private final SequencedMap<String, Long> acceptedGenerations = new LinkedHashMap<>();

    /** The processes that were reached only through a seed's address. Never stored or passed on. */
    private final Map<String, Long> exemptGenerations = new ConcurrentHashMap<>();

    private volatile Map<String, Long> acceptedSnapshot = Map.of();
    private volatile Map<String, Long> storedGenerations = Map.of();

    /** Until then, this process has promised nothing, and may still raise its generation. */
    private volatile boolean hasReplicated;

    /** The highest generation of this process that a peer has confirmed, or 0. */
    private volatile long confirmedGeneration;

    /**
     * Loads the file, and stores this process's generation.
     *
     * @param startTime only makes it rare that a peer knows a higher generation; safety does not depend on it
     */
    public ProcessGenerations(
            Path dataDirectory,
            String localKey,
            Instant startTime,
            Executor writeExecutor,
            BiConsumer<String, @Nullable Throwable> onFatalError)
            throws IOException {
        file = dataDirectory.resolve(FILE_NAME);
        this.localKey = localKey;
        this.writeExecutor = writeExecutor;
        this.onFatalError = onFatalError;
        if (Files.exists(file)) {
            ChecksummedFile.readJson(file, Content.class).generationsByKey().forEach(this::recordAcceptance);
        }
        long clockNanos = TimeUnit.SECONDS.toNanos(Math.clamp(startTime.getEpochSecond(), 0, MAX_CLOCK_SECONDS));
        recordAcceptance(localKey, generateSuccessor(Math.max(clockNanos, getHighestGeneration(localKey))));
        writeFile();
    }

    public static String formatKey(String nodeId, String advertisedAddress) {
        return nodeId + "@" + advertisedAddress;
    }

    long getLocalGeneration() {
        return getHighestGeneration(localKey);
    }

    synchronized void recordLocalConfirmation(long generation) {
        confirmedGeneration = Math.max(confirmedGeneration, generation);
    }

    long getConfirmedGeneration() {
        return confirmedGeneration;
    }

    Map<String, Long> getAcceptedGenerations() {
        return acceptedSnapshot;
    }

    /** Takes a peer's {@link #getAcceptedGenerations}, and ignores those of its own node ID, which nobody has confirmed. Halts if this process has been superseded. */
    synchronized void mergeGenerations(String peerNodeId, Map<String, Long> generationsByKey) {
        String peerKeyPrefix = formatKey(peerNodeId, "");
        generationsByKey.forEach((key, generation) -> {
            if (key.startsWith(peerKeyPrefix) || generation <= getHighestGeneration(key)) {
                return;
            }
            if (!key.equals(localKey)) {
                highestGenerations.put(key, generation);
            } else if (hasReplicated) {
                onFatalError.accept(
                        "a later process has taken over " + localKey + ", according to node " + peerNodeId
                                + ". If this machine was replaced, stop its service for good",
                        null);
            } else {
                acceptProcess(localKey, generateSuccessor(generation));
            }
        });
    }

    boolean isSuperseded(String key, long generation) {
        return generation < getHighestGeneration(key);
    }

    /** Returns whether the process is one that no node is known to have reached at its address. */
    boolean needsConfirmation(String key, long generation) {
        return generation > getHighestGeneration(key) && !isExempt(key, generation);
    }

    /** Lets a process count without a confirmation, and returns true, unless some process of {@code key} has ever been confirmed. */
    boolean exemptProcess(String key, long generation) {
        exemptGenerations.put(key, generation);
        return isExempt(key, generation);
    }

    private boolean isExempt(String key, long generation) {
        return getHighestGeneration(key) == 0 && exemptGenerations.getOrDefault(key, 0L) == generation;
    }

    /** A connection that some node has opened to the advertised address leads to the process, so a former machine's restarted service is never confirmed. */
    synchronized void confirmProcess(String key, long generation) {
        if (acceptedGenerations.containsKey(key)) {
            acceptProcess(key, generation);
        } else {
            highestGenerations.merge(key, generation, Math::max);
        }
    }

    /** Returns whether a replication message of the process counts, and then starts to store its generation. Does not block. */
    boolean admitReplication(String key, long generation) {
        if (isExempt(key, generation)) {
            hasReplicated = true;
            return true;
        }
        if (!hasReplicated || acceptedSnapshot.getOrDefault(key, 0L) != generation) {
            synchronized (this) {
                if (!isSuperseded(key, generation) && !needsConfirmation(key, generation)) {
                    hasReplicated = true;
                    acceptProcess(key, generation);
                }
            }
        }
        return generation == getHighestGeneration(key);
    }

    boolean isStored(String key, long generation) {
        return storedGenerations.getOrDefault(key, 0L) == generation || isExempt(key, generation);
    }

    long getHighestGeneration(String key) {
        return highestGenerations.getOrDefault(key, 0L);
    }

    /** The random part separates two processes that start from one value. */
    private static long generateSuccessor(long generation) {
        return generation + new SecureRandom().nextLong(1, MAX_RANDOM_INCREMENT);
    }

    private synchronized void acceptProcess(String key, long generation) {
        if (generation <= acceptedGenerations.getOrDefault(key, 0L)) {
            return;
        }
        recordAcceptance(key, generation);
        writeExecutor.execute(() -> {
            try {
                writeFile();
            } catch (IOException exception) {
                onFatalError.accept("cannot write " + file, exception);
            }
        });
    }

    private synchronized void recordAcceptance(String key, long generation) {
        highestGenerations.merge(key, generation, Math::max);
        acceptedGenerations.putLast(key, generation);
        if (acceptedGenerations.size() > MAX_STORED_COUNT) {
            acceptedGenerations.putLast(localKey, getLocalGeneration());
            acceptedGenerations.pollFirstEntry();
        }
        acceptedSnapshot = new LinkedHashMap<>(acceptedGenerations);
    }

    private void writeFile() throws IOException {
        synchronized (writeLock) {
            Map<String, Long> snapshot = acceptedSnapshot;
            if (!snapshot.equals(storedGenerations)) {
                ChecksummedFile.writeJson(file, new Content(snapshot));
                storedGenerations = snapshot;
            }
        }
    }
}
