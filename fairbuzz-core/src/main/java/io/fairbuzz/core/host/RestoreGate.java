package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.codec.NodeProtocol;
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
        boolean isImport = request instanceof HostRequest.ImportPage;
        if ((protocolVersion < NodeProtocol.VERSION_3 && isImport) || request instanceof HostRequest.MigrateRoster) {
            return HostReply.Reason.UNAVAILABLE;
        }
        if (!restored) {
            return isImport ? HostReply.Reason.READ_ONLY : null;
        }
        if (isImport
                || request instanceof HostRequest.GetRestoreState
                || request instanceof HostRequest.AppendEmptyEntry) {
            return null;
        }
        boolean isQuery = !HostQueries.needsPrimary(request);
        if (protocolVersion < NodeProtocol.VERSION_3) {
            return isQuery || request instanceof HostRequest.DeleteRoom ? null : HostReply.Reason.READ_ONLY;
        }
        return switch (state.getArchive().getRestore().readProgress().phase()) {
            case EMPTY, IMPORTING -> HostReply.Reason.RESTORE_INCOMPLETE;
            case UNRECORDED -> isQuery ? null : HostReply.Reason.RESTORE_INCOMPLETE;
            case FINISHED -> isQuery ? null : findCommandRefusal(state, request);
        };
    }

    /** A restored shard has unused feed positions only once its restore has finished. */
    public static boolean canAppendToFeed(ShardState state, boolean restored) {
        return !restored || state.getArchive().getRestore().readProgress().phase() == RestoreProgress.Phase.FINISHED;
    }

    private static HostReply.@Nullable Reason findCommandRefusal(ShardState state, HostRequest request) {
        return switch (request) {
            case HostRequest.CloseRoom _,
                    HostRequest.DeleteRoom _,
                    HostRequest.GetMedia _,
                    HostRequest.ErasePlayer _,
                    HostRequest.MergeRoster _ -> null;
            case HostRequest.Judge judge -> requireInBackup(state, judge.roomId(), judge.question());
            // The retry of a creation, which has no effect.
            case HostRequest.CreateRoom create -> requireInBackup(state, create.roomId(), 0);
            default -> HostReply.Reason.READ_ONLY;
        };
    }

    private static HostReply.@Nullable Reason requireInBackup(ShardState state, String roomId, int question) {
        Room room = state.findRoom(roomId);
        boolean isKnown =
                room == null ? state.getArchive().getRooms().isDeleted(roomId) : question <= room.getLastRuled();
        return isKnown ? null : HostReply.Reason.NOT_IN_BACKUP;
    }
}
