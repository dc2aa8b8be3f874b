package io.fairbuzz.core.host;

import static io.fairbuzz.core.host.RequestDescriptor.RestoreRule.Fixed.AFTER_IMPORT;
import static io.fairbuzz.core.host.RequestDescriptor.RestoreRule.Fixed.ALWAYS;
import static io.fairbuzz.core.host.RequestDescriptor.RestoreRule.Fixed.IMPORT;
import static io.fairbuzz.core.host.RequestDescriptor.RestoreRule.Fixed.NEVER;

import io.fairbuzz.core.show.PartRequest;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What routing, scheduling, fencing and the {@link RestoreGate} need to know of a {@link HostRequest}. A new request needs one
 * case in {@link #of}, and one in {@link HostQueries} or {@link RoomCommands}, which carry it out.
 *
 * @param needsPrimary false for a read that any replica can answer
 * @param roomId null unless the request is about exactly one room
 * @param itemCount the size of the reply in ranking entries, for {@link Cost#LIST} and {@link Cost#TOKENS}
 * @param accesses what the {@link WriteFence} checks; computed on demand, because a request can name thousands of players
 */
public record RequestDescriptor(
        boolean needsPrimary,
        @Nullable String roomId,
        Cost cost,
        int itemCount,
        RestoreRule restoreRule,
        Supplier<List<Access>> accesses) {
    /** An answer with its evidence or a token costs about as much as this many ranking entries. */
    public static final int LARGE_ITEM_WEIGHT = 4;

    private static final int BACKUP_PAGE_WEIGHT = 1_024;

    /** An {@code exclusive} write conflicts with every other to its target. Shared writes commute with each other. */
    public record Access(String target, boolean exclusive) {}

    public enum Cost {
        SMALL(false),
        /** The reply is small, but the node that receives it signs tokens. */
        TOKENS(false),
        /** The reply's size is unknown before the read. */
        PAGE(true),
        LIST(true),
        /** The reply has question bodies, each of which may have 1 MiB. */
        BODIES(true),
        /** The request itself is large. */
        UPLOAD(true);

        private final boolean bulk;

        Cost(boolean bulk) {
            this.bulk = bulk;
        }

        /** Returns whether the request or its reply could delay the frames of a round on a shared connection. */
        public boolean isBulk() {
            return bulk;
        }
    }

    /** Whether a restored shard serves the request. Each rule but the first two requires that the import has finished. */
    public sealed interface RestoreRule {
        enum Fixed implements RestoreRule {
            /** Refused by a shard that is not restored. */
            IMPORT,
            ALWAYS,
            AFTER_IMPORT,
            NEVER
        }

        /** Served if the backup has the room, and the ruling of {@code question} unless that is 0. */
        record IfInBackup(int question) implements RestoreRule {}
    }

    public static RequestDescriptor of(HostRequest request) {
        return switch (request) {
            case HostRequest.GetRoom read -> createRead(read.roomId(), Cost.SMALL, 0);
            case HostRequest.GetMessage read -> createRead(read.roomId(), Cost.SMALL, 0);
            case HostRequest.GetJoinCode read -> createRead(read.roomId(), Cost.SMALL, 0);
            case HostRequest.FindAdmission _ -> createRead(null, Cost.SMALL, 0);
            case HostRequest.GetAnswer read -> createRead(read.roomId(), Cost.SMALL, 0);
            case HostRequest.FindRoomClaim _, HostRequest.GetWithheldRulings _, HostRequest.CreateCheckpoint _ ->
                createRead(null, Cost.SMALL, 0);
            case HostRequest.GetRestoreState _ ->
                createRead(null, Cost.SMALL, 0).withRule(ALWAYS);
            case HostRequest.GetRuling read -> createRead(read.roomId(), Cost.PAGE, 0);
            case HostRequest.GetFeed _ -> createRead(null, Cost.PAGE, 0);
            case HostRequest.GetQuestion read -> createRead(read.roomId(), Cost.BODIES, 0);
            case HostRequest.ListQuestions list -> createRead(list.roomId(), Cost.BODIES, 0);
            case HostRequest.ListRooms list -> createRead(null, Cost.LIST, list.limit());
            case HostRequest.ListPlayers list -> createRead(list.roomId(), Cost.LIST, list.limit());
            case HostRequest.ListAnswers list -> createRead(list.roomId(), Cost.LIST, list.limit() * LARGE_ITEM_WEIGHT);
            case HostRequest.ExportCheckpoint _ -> createRead(null, Cost.LIST, BACKUP_PAGE_WEIGHT);

            case HostRequest.GetShow read -> createRead(read.showId(), Cost.BODIES, 0);
            case HostRequest.GetShowQuestion read -> createRead(read.showId(), Cost.BODIES, 0);
            case HostRequest.ListShows list -> createRead(null, Cost.LIST, list.limit());
            case HostRequest.ReadShowRanking read -> createRead(null, Cost.LIST, read.estimateEntryCount());
            case HostRequest.ListShowAwards _ -> createRead(null, Cost.BODIES, 0);
            case HostRequest.FindShowAnswer _,
                    HostRequest.ListShowLeaders _,
                    HostRequest.ListShowLateWinners _,
                    HostRequest.FindReadOnlyRooms _,
                    HostRequest.FindPlayerRooms _ -> createRead(null, Cost.SMALL, 0);
            case HostRequest.Fenced fenced -> of(fenced.command());
            case HostRequest.GetFencingToken _,
                    HostRequest.ClaimRoomId _,
                    HostRequest.OpenQuestions _,
                    HostRequest.PrepareOpenings _ -> createCommand(null, NEVER);
            case HostRequest.AppendEmptyEntry _ -> createCommand(null, ALWAYS);
            case HostRequest.ImportPage _ -> createCommand(null, IMPORT).withCost(Cost.UPLOAD, 0);
            case HostRequest.OpenChanges _, HostRequest.MarkArchived _ -> createCommand(null, AFTER_IMPORT);
            case HostRequest.MergeRoster _ -> createCommand(null, AFTER_IMPORT);
            case HostRequest.GetStandings read ->
                createCommand(read.roomId(), AFTER_IMPORT)
                        .withCost(Cost.LIST, read.limit() + read.playerIds().size());
            case HostRequest.GetMedia read -> createCommand(read.roomId(), AFTER_IMPORT);
            case HostRequest.ListAwaitedPlayers list ->
                createCommand(list.roomId(), new RestoreRule.IfInBackup(list.question()));
            // A restored shard serves the retry of a creation, which has no effect.
            case HostRequest.CreateRoom create -> createCommand(create.roomId(), new RestoreRule.IfInBackup(0));
            case HostRequest.CallPart call ->
                createCommand(null, call.request() instanceof PartRequest.ApplyVerdict ? AFTER_IMPORT : NEVER);
            case HostRequest.CreateShow create -> createCommand(create.show().showId(), new RestoreRule.IfInBackup(0));
            case HostRequest.ScheduleShowQuestion schedule ->
                createCommand(schedule.getLink().showId(), NEVER)
                        .withTarget("#" + schedule.getLink().question(), true);
            case HostRequest.RequestShowVerdict read ->
                createCommand(read.showId(), new RestoreRule.IfInBackup(read.question()));
            case HostRequest.RequireClosedShow read -> createCommand(read.showId(), AFTER_IMPORT);
            case HostRequest.CancelShowQuestion cancel ->
                createCommand(cancel.showId(), NEVER).withTarget("#" + cancel.question(), true);
            case HostRequest.ReleaseRuling release ->
                createCommand(release.roomId(), new RestoreRule.IfInBackup(release.question()));
            case HostRequest.DisqualifyInShow judge -> of(judge.toJudge());
            case HostRequest.CloseRoom close ->
                createCommand(close.roomId(), AFTER_IMPORT).withTarget("", true);
            case HostRequest.DeleteRoom delete ->
                createCommand(delete.roomId(), AFTER_IMPORT).withTarget("", true);
            case HostRequest.SetBan ban -> createCommand(ban.roomId(), NEVER).withTarget("/" + ban.playerId(), true);
            case HostRequest.RemovePlayer remove ->
                createCommand(remove.roomId(), NEVER).withTarget("/" + remove.playerId(), true);
            case HostRequest.ErasePlayer erase ->
                createCommand(erase.roomId(), AFTER_IMPORT).withTarget("/" + erase.playerId(), true);
            case HostRequest.OpenQuestion open ->
                createCommand(open.roomId(), NEVER)
                        .withAccesses(() -> List.of(
                                new Access(open.roomId(), false),
                                new Access(open.roomId() + "#" + open.question(), true)));
            case HostRequest.CloseQuestion close ->
                createCommand(close.roomId(), new RestoreRule.IfInBackup(close.question()))
                        .withTarget("#" + close.question(), false);
            case HostRequest.Judge judge ->
                createCommand(judge.roomId(), new RestoreRule.IfInBackup(judge.question()))
                        .withTarget("#" + judge.question() + "/" + judge.playerId(), true);
            case HostRequest.ReserveTokens reserve ->
                createCommand(reserve.roomId(), NEVER)
                        .withCost(Cost.TOKENS, reserve.tokenCount() * LARGE_ITEM_WEIGHT)
                        .withAccesses(() -> reserve.invitedPlayerIds().stream()
                                .map(playerId -> new Access(reserve.roomId() + "/" + playerId, false))
                                .toList());
            case HostRequest.SetJoinCode set ->
                createCommand(set.roomId(), NEVER).withTarget("#join-code", true);
            case HostRequest.AddGuest add -> createCommand(add.roomId(), NEVER);
            case HostRequest.AnnounceMedia media -> createAnnouncement(media, "#media");
            case HostRequest.SendMessage message -> createAnnouncement(message, "#message");
        };
    }

    private static RequestDescriptor createRead(@Nullable String roomId, Cost cost, int itemCount) {
        return new RequestDescriptor(false, roomId, cost, itemCount, AFTER_IMPORT, List::of);
    }

    private static RequestDescriptor createCommand(@Nullable String roomId, RestoreRule rule) {
        return new RequestDescriptor(true, roomId, Cost.SMALL, 0, rule, List::of);
    }

    private static RequestDescriptor createAnnouncement(HostRequest.Announce request, String targetSuffix) {
        return createCommand(null, NEVER)
                .withAccesses(() -> request.roomIds().stream()
                        .map(roomId -> new Access(roomId + targetSuffix, true))
                        .toList());
    }

    private RequestDescriptor withRule(RestoreRule rule) {
        return new RequestDescriptor(needsPrimary, roomId, cost, itemCount, rule, accesses);
    }

    private RequestDescriptor withCost(Cost newCost, int newItemCount) {
        return new RequestDescriptor(needsPrimary, roomId, newCost, newItemCount, restoreRule, accesses);
    }

    /** The fenced target is the room ID followed by {@code suffix}. */
    private RequestDescriptor withTarget(String suffix, boolean exclusive) {
        return withAccesses(() -> List.of(new Access(roomId + suffix, exclusive)));
    }

    private RequestDescriptor withAccesses(Supplier<List<Access>> newAccesses) {
        return new RequestDescriptor(needsPrimary, roomId, cost, itemCount, restoreRule, newAccesses);
    }
}
