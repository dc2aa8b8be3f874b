package io.fairbuzz.core.host;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps a delayed write from undoing a later one. A writer first takes a token, and the leader admits the write only if
 * its target has had no other since. Nothing is stored, because a new term invalidates every token. Not thread-safe.
 */
public final class WriteFence {
    static final int MAX_TARGET_COUNT = 4_096;

    private final long term;
    /** By target, the {@link #writeCount} after its last write; oldest first. */
    private final SequencedMap<String, Long> lastWrites = new LinkedHashMap<>();

    private long writeCount;
    /** Stands in for the last write of every target that {@link #lastWrites} lacks. */
    private long lastEvictedWrite;

    public WriteFence(long term) {
        this.term = term;
    }

    public FencingToken issueToken() {
        return new FencingToken(term, writeCount);
    }

    /** Returns false if {@code token} is stale for {@code target}, and otherwise records the write. */
    public boolean admitWrite(FencingToken token, String target) {
        if (!isCurrent(token, target)) {
            return false;
        }
        lastWrites.putLast(target, ++writeCount);
        if (lastWrites.size() > MAX_TARGET_COUNT) {
            lastEvictedWrite = lastWrites.pollFirstEntry().getValue();
        }
        return true;
    }

    /** Like {@link #admitWrite}. A command counts even if the state then refuses it, so that no earlier attempt can follow the refusal. */
    public boolean admitCommand(FencingToken token, HostRequest command) {
        return switch (command) {
            case HostRequest.SetBan ban -> admitWrite(token, formatTarget(ban.roomId(), ban.playerId()));
            case HostRequest.RemovePlayer remove -> admitWrite(token, formatTarget(remove.roomId(), remove.playerId()));
            case HostRequest.ErasePlayer erase -> admitWrite(token, formatTarget(erase.roomId(), erase.playerId()));
            case HostRequest.CloseRoom close -> admitWrite(token, close.roomId());
            case HostRequest.DeleteRoom delete -> admitWrite(token, delete.roomId());
            case HostRequest.AnnounceMedia media ->
                media.roomIds().stream().allMatch(roomId -> admitWrite(token, roomId + "#media"));
            // Invitations are not recorded: a few requests would evict every other target.
            case HostRequest.ReserveTokens reserve ->
                reserve.invitedPlayerIds().stream()
                        .allMatch(playerId -> isCurrent(token, formatTarget(reserve.roomId(), playerId)));
            default -> true;
        };
    }

    private boolean isCurrent(FencingToken token, String target) {
        return token.term() == term
                && token.writeCount() <= writeCount
                && token.writeCount() >= lastWrites.getOrDefault(target, lastEvictedWrite);
    }

    private static String formatTarget(String roomId, String playerId) {
        return roomId + "/" + playerId;
    }
}
