package io.fairbuzz.core.host;

import io.fairbuzz.core.host.RequestDescriptor.Access;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Keeps a delayed write from undoing a later one. A writer first takes a token, and the leader admits the write only if
 * its target has had no other since. Nothing is stored, because a new term invalidates every token. Not thread-safe.
 */
public final class WriteFence {
    static final int MAX_TARGET_COUNT = 16_384;

    private static final class WriteTable {
        /** By target, the {@link #writeCount} after its last write; oldest first. */
        private final SequencedMap<String, Long> lastWrites = new LinkedHashMap<>();

        /** Stands in for the last write of every target that {@link #lastWrites} lacks. */
        private long lastEvictedWrite;

        long getLastWrite(String target) {
            return lastWrites.getOrDefault(target, lastEvictedWrite);
        }

        void recordWrite(String target, long writeCount) {
            lastWrites.putLast(target, writeCount);
            if (lastWrites.size() > MAX_TARGET_COUNT) {
                lastEvictedWrite = lastWrites.pollFirstEntry().getValue();
            }
        }
    }

    private final long term;
    private final WriteTable exclusiveWrites = new WriteTable();

    /** Separate, so that the evictions of a burst of invitations do not make its own tokens stale. */
    private final WriteTable sharedWrites = new WriteTable();

    private long writeCount;

    public WriteFence(long term) {
        this.term = term;
    }

    public FencingToken issueToken() {
        return new FencingToken(term, writeCount);
    }

    /** Returns false if {@code token} is stale for {@code target}, and otherwise records the write. */
    public boolean admitWrite(FencingToken token, String target) {
        return admitAccesses(token, List.of(new Access(target, true)));
    }

    /**
     * Like {@link #admitWrite}, for all of {@code commands} or none. A command counts even if the state then refuses it, so that no
     * earlier attempt can follow the refusal.
     */
    public boolean admitCommands(FencingToken token, List<HostRequest> commands) {
        return admitAccesses(
                token,
                commands.stream()
                        .flatMap(command -> RequestDescriptor.of(command).accesses().get().stream())
                        .toList());
    }

    private boolean admitAccesses(FencingToken token, List<Access> accesses) {
        if (!accesses.stream().allMatch(access -> isCurrent(token, access))) {
            return false;
        }
        for (Access access : accesses) {
            (access.exclusive() ? exclusiveWrites : sharedWrites).recordWrite(access.target(), ++writeCount);
        }
        return true;
    }

    private boolean isCurrent(FencingToken token, Access access) {
        return token.term() == term
                && token.writeCount() <= writeCount
                && token.writeCount() >= exclusiveWrites.getLastWrite(access.target())
                && (!access.exclusive() || token.writeCount() >= sharedWrites.getLastWrite(access.target()));
    }
}
