package io.fairbuzz.cli.backup;

import io.fairbuzz.protocol.cluster.ClusterJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ArchiveCommit}s of an archive, as compressed JSON. Only one writer can create each sequence, so several followers need no
 * lock. Names count down, so that a listing starts with the newest commit.
 */
record CommitLog(ObjectStore store) {
    private static final String GROUP = "commits";
    private static final String PROBE_GROUP = "probes";
    private static final long MAX_SEQUENCE = 999_999_999_999L;
    private static final Pattern NAME = Pattern.compile("[0-9]{12}");

    /** Fails unless the store is writable, and refuses the second creation of an object. */
    void verifyExclusiveCreation() throws IOException {
        String name = UUID.randomUUID().toString();
        boolean isExclusive = store.createObject(PROBE_GROUP, name, new byte[] {1})
                && !store.createObject(PROBE_GROUP, name, new byte[] {2});
        store.deleteObject(PROBE_GROUP, name);
        if (!isExclusive) {
            throw new IOException(store + " does not support conditional writes (If-None-Match), without which two"
                    + " followers would corrupt the archive");
        }
    }

    /** Returns the newest commit, or null if the archive is empty. */
    @Nullable
    ArchiveCommit findHead() throws IOException {
        List<Long> sequences = listSequences(1);
        return sequences.isEmpty() ? null : readCommit(sequences.getFirst());
    }

    /** Returns the sequence of the newest commit, which may be corrupt, or 0 if the archive is empty. */
    long findLastSequence() throws IOException {
        return listSequences(1).stream().findFirst().orElse(0L);
    }

    /** Like {@link #findHead}, but skips corrupt commits. */
    @Nullable
    ArchiveCommit findIntactHead() throws IOException {
        ArchiveCommit head = findIntactCommit(findLastSequence());
        if (head == null) {
            for (Iterator<Long> older = listSequences(Integer.MAX_VALUE).iterator();
                    head == null && older.hasNext(); ) {
                head = findIntactCommit(older.next());
            }
        }
        return head;
    }

    ArchiveCommit readCommit(long sequence) throws IOException {
        ArchiveCommit commit = findCommit(sequence);
        if (commit == null) {
            throw new IOException(store + " lacks the object " + GROUP + "/" + formatName(sequence));
        }
        return commit;
    }

    /** Returns the newest restorable commit that has no change after {@code epochMillis}, or null if none is left. */
    @Nullable
    ArchiveCommit findRestorePoint(long epochMillis) throws IOException {
        return findLastPoint(commit -> commit.epochMillis() > epochMillis);
    }

    /** Returns the newest restorable commit before those that {@code isTooLate} accepts, or null if none is left. */
    @Nullable
    ArchiveCommit findLastPoint(Predicate<ArchiveCommit> isTooLate) throws IOException {
        ArchiveCommit found = findIntactHead();
        if (found != null && isTooLate.test(found)) {
            // A damaged archive can have gaps.
            List<Long> sequences =
                    new ArrayList<>(listSequences(Integer.MAX_VALUE).reversed());
            found = null;
            for (int low = 0, high = sequences.size() - 1; low <= high; ) {
                int middle = (low + high) / 2;
                ArchiveCommit commit = findIntactCommit(sequences.get(middle));
                if (commit == null) {
                    sequences.remove(middle);
                    high--;
                } else if (isTooLate.test(commit)) {
                    high = middle - 1;
                } else {
                    found = commit;
                    low = middle + 1;
                }
            }
        }
        ArchiveCommit point = found == null ? null : findIntactCommit(found.restorableSequence());
        return point != null && hasOldestCommit(point) ? point : null;
    }

    /**
     * Returns false if the first or the last commit that {@code commit} builds on is missing or corrupt. The last is missing if {@link
     * #appendCommit} wrote {@code commit} into a store that had returned to an earlier snapshot.
     */
    boolean hasAncestors(ArchiveCommit commit) throws IOException {
        return hasOldestCommit(commit)
                && (commit.getOldestNeededSequence() == commit.sequence()
                        || findIntactCommit(commit.sequence() - 1) != null);
    }

    /** Returns false if the first commit that {@code commit} builds on has expired, was removed or is corrupt. */
    private boolean hasOldestCommit(ArchiveCommit commit) throws IOException {
        return findIntactCommit(commit.getOldestNeededSequence()) != null;
    }

    /** Returns false if another follower has continued from {@code parent}, which is null in an empty archive, or if either commit cannot be read back. */
    boolean appendCommit(@Nullable ArchiveCommit parent, ArchiveCommit commit) throws IOException {
        byte[] content = Gzip.compressBytes(ClusterJson.encodeValue(commit));
        // The content decides, because a retried creation may have met its own first attempt.
        store.createObject(GROUP, formatName(commit.sequence()), content);
        boolean created = commit.equals(findIntactCommit(commit.sequence()));
        // After a long pause, the sequence may be free because it has expired. Its parent has then expired before it.
        return created
                && (parent == null
                        ? commit.sequence() == findLastSequence()
                        : parent.equals(findIntactCommit(parent.sequence())));
    }

    /** Deletes the oldest first, on which {@link #appendCommit} relies. */
    void deleteBefore(long sequence) throws IOException {
        for (long expired : listSequences(Integer.MAX_VALUE).reversed()) {
            if (expired < sequence) {
                store.deleteObject(GROUP, formatName(expired));
            }
        }
    }

    private @Nullable ArchiveCommit findIntactCommit(long sequence) throws IOException {
        try {
            return findCommit(sequence);
        } catch (Gzip.CorruptObjectException _) {
            return null;
        }
    }

    private @Nullable ArchiveCommit findCommit(long sequence) throws IOException {
        String name = formatName(sequence);
        byte[] content = store.findObject(GROUP, name);
        if (content == null) {
            return null;
        }
        ArchiveCommit commit = ClusterJson.decodeValue(
                Gzip.decompressBytes(content, GROUP + "/" + name + " of " + store), ArchiveCommit.class);
        if (commit.formatVersion() != BackupFile.FORMAT_VERSION) {
            throw new IllegalArgumentException(store + " has format_version=" + commit.formatVersion()
                    + ", but this release reads " + BackupFile.FORMAT_VERSION);
        }
        return commit;
    }

    private List<Long> listSequences(int limit) throws IOException {
        List<String> names = store.listNames(GROUP, limit);
        for (String name : names) {
            if (!NAME.matcher(name).matches()) {
                throw new IOException(store + " holds " + GROUP + "/" + name + ", which is no part of an archive");
            }
        }
        return names.stream().map(name -> MAX_SEQUENCE - Long.parseLong(name)).toList();
    }

    private static String formatName(long sequence) {
        return Long.toString(MAX_SEQUENCE - sequence);
    }
}
