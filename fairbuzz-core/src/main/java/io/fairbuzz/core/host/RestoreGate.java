package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.host.RequestDescriptor.RestoreRule;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests a restored shard serves: none before its import has finished, and afterward reads, judgements, closing and deletion.
 * Each refusal either invites a retry or rests on state that never changes again, so it needs no confirmed leader.
 */
public final class RestoreGate {
    private RestoreGate() {}

    /** Returns null if the shard serves {@code request}. {@code protocolVersion} is the cluster's, as far as this node knows. */
    public static HostReply.@Nullable Reason findRefusal(
            ShardState state, boolean restored, HostRequest request, int protocolVersion) {
        if (protocolVersion < request.getProtocolVersion()) {
            // The node that forwarded the request has a newer cluster map.
            return HostReply.Reason.UNAVAILABLE;
        }
        RequestDescriptor descriptor = RequestDescriptor.of(request);
        RestoreRule rule = descriptor.restoreRule();
        if (rule == RestoreRule.Fixed.IMPORT) {
            return restored ? null : HostReply.Reason.READ_ONLY;
        }
        if (!restored || rule == RestoreRule.Fixed.ALWAYS) {
            return null;
        }
        return switch (state.getArchive().getRestore().readProgress().phase()) {
            case EMPTY, IMPORTING -> HostReply.Reason.RESTORE_INCOMPLETE;
            case UNRECORDED -> descriptor.needsPrimary() ? HostReply.Reason.RESTORE_INCOMPLETE : null;
            case FINISHED ->
                rule instanceof RestoreRule.IfInBackup(int question)
                        ? requireInBackup(state, requireNonNull(descriptor.roomId()), question)
                        : rule == RestoreRule.Fixed.NEVER ? HostReply.Reason.READ_ONLY : null;
        };
    }

    /** A restored shard has unused feed positions only once its restore has finished. */
    public static boolean canAppendToFeed(ShardState state, boolean restored) {
        return !restored || state.getArchive().getRestore().readProgress().phase() == RestoreProgress.Phase.FINISHED;
    }

    private static HostReply.@Nullable Reason requireInBackup(ShardState state, String roomId, int question) {
        Room room = state.findRoom(roomId);
        boolean isKnown =
                room == null ? state.getArchive().getRooms().isDeleted(roomId) : question <= room.getLastRuled();
        return isKnown ? null : HostReply.Reason.NOT_IN_BACKUP;
    }
}
