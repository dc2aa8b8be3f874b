package io.fairbuzz.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.archive.ChangeJournal;
import io.fairbuzz.core.archive.FeedGap;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedEvent;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.protocol.host.FeedEntry;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.FeedPartitions;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.api.calls.ReadOnlyView;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.QuestionDocuments;
import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The feed, as rulings alone or as all events. A partition is a shard. */
final class FeedRoutes {
    @FunctionalInterface
    private interface Partition {
        /** Returns a {@link HostReply.FeedPage} or a {@link HostReply.CursorNotInBackup}. */
        CompletableFuture<HostReply> readPage(HostRequest.GetFeed read);
    }

    private final ShardCalls shards;
    private final ClusterView cluster;
    private final Executor workers;

    FeedRoutes(ShardCalls shards, ClusterView cluster, Executor workers) {
        this.shards = shards;
        this.cluster = cluster;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(
                                HttpMethod.GET,
                                "/v1/feeds",
                                Scope.READ,
                                _ -> shards.listShardIds().thenApplyAsync(FeedRoutes::listPartitions, workers))
                        .allowNamespaces(),
                new Route(HttpMethod.GET, "/v1/feeds/{id}", Scope.READ, request -> readPartition(request, true))
                        .allowNamespaces(),
                new Route(HttpMethod.GET, "/v1/feeds/{id}/events", Scope.READ, request -> readPartition(request, false))
                        .allowNamespaces());
    }

    private static FullHttpResponse listPartitions(List<Integer> shardIds) {
        List<String> partitions = shardIds.stream().map(String::valueOf).toList();
        return Responses.createJson(HttpResponseStatus.OK, new FeedPartitions(partitions));
    }

    private CompletableFuture<FullHttpResponse> readPartition(ApiRequest request, boolean rulingsOnly) {
        String id = request.getPathParameter("id");
        int shard = request.parseShardId("id");
        FeedCursor given = FeedCursor.parseCursor(requireNonNullElse(request.findQueryParameter("after"), "0"));
        FeedCursor cursor = given.withClusterId(findCursorClusterId(shard));
        if (given.clusterId() != null
                && cursor.clusterId() != null
                && !given.clusterId().equals(cursor.clusterId())) {
            throw new ApiException(ErrorCode.NOT_IN_BACKUP, describeLoss(shard, false)).withResumeCursor("0");
        }
        HostRequest.GetFeed read = new HostRequest.GetFeed(
                cursor.position(),
                request.getPageLimit(HostLimits.DEFAULT_FEED_PAGE_SIZE),
                request.getWaitMs(),
                rulingsOnly,
                parseArchivedOnly(request));
        ReadOnlyView view = shards.createView(request);
        boolean isLost = isLostPartition(shard);
        Partition partition = isLost ? FeedRoutes::readLostPartition : query -> readShard(id, shard, query);
        CompletableFuture<HostReply> reply = cursor.isContiguous()
                ? partition.readPage(read)
                : findLastReadPosition(partition, cursor.ranges())
                        .thenCompose(position -> position == cursor.position()
                                ? partition.readPage(read)
                                : completedFuture(new HostReply.CursorNotInBackup(position)));
        return reply.thenCompose(page -> {
            if (page instanceof HostReply.CursorNotInBackup(long resumePosition)) {
                throw new ApiException(ErrorCode.NOT_IN_BACKUP, describeLoss(shard, isLost))
                        .withResumeCursor(cursor.withPosition(resumePosition).formatCursor());
            }
            long archived = ((HostReply.FeedPage) page).archivedPosition();
            return view.filterFeed(shard, read.after(), page, read.waitMillis())
                    .thenApplyAsync(
                            shown -> createPageResponse(
                                    request.getKey(),
                                    cursor,
                                    (HostReply.FeedPage) shown,
                                    archived == ChangeJournal.NOT_ARCHIVED ? null : archived,
                                    rulingsOnly),
                            workers);
        });
    }

    /** Returns null unless {@code shard} was created after a restore. Another restore of that backup may have drawn the same ID. */
    private @Nullable String findCursorClusterId(int shard) {
        return cluster.getProtocolVersion() >= NodeProtocol.VERSION_6
                        && cluster.isReadOnly(0)
                        && !cluster.isReadOnly(shard)
                        && !cluster.getReplicas(shard).isEmpty()
                ? cluster.getClusterId()
                : null;
    }

    private static boolean parseArchivedOnly(ApiRequest request) {
        String text = requireNonNullElse(request.findQueryParameter("archived"), "false");
        if (!text.equals("true") && !text.equals("false")) {
            throw ApiException.createFieldError("archived", "true or false", text);
        }
        return text.equals("true");
    }

    /** A lost partition with a higher ID than the cluster's is known only after the map is confirmed. */
    private CompletableFuture<HostReply> readShard(String id, int shard, HostRequest.GetFeed read) {
        return shards.callFeed(id, shard, read)
                .exceptionallyCompose(
                        failure -> RequestDispatcher.unwrapFailure(failure) instanceof ApiException refusal
                                        && refusal.getCode() == ErrorCode.NOT_IN_BACKUP
                                        && cluster.getReplicas(shard).isEmpty()
                                ? readLostPartition(read)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Returns the last position of the partition's present history that lies in {@code ranges}. */
    private static CompletableFuture<Long> findLastReadPosition(Partition partition, List<FeedCursor.Range> ranges) {
        FeedCursor.Range range = ranges.getLast();
        return partition
                .readPage(new HostRequest.GetFeed(range.last(), 1, 0, false))
                .thenCompose(reply -> {
                    long position = reply instanceof HostReply.CursorNotInBackup(long resumePosition)
                            ? resumePosition
                            : range.last();
                    return position >= range.first()
                            ? completedFuture(position)
                            : findLastReadPosition(partition, ranges.subList(0, ranges.size() - 1));
                });
    }

    private static String describeLoss(int shard, boolean isLostPartition) {
        return isLostPartition
                ? "the restored backup does not hold feed id=" + shard
                        + ", which may have been created after the backup"
                : "a restore or a recovery has lost the events of feed id=" + shard + " up to this cursor";
    }

    /** Returns whether {@code shard} predates a restore, but is not in its backup. The first shard map has every restored shard. */
    private boolean isLostPartition(int shard) {
        return shard >= 0
                && cluster.isReadOnly(shard)
                && !cluster.getShardIds().isEmpty()
                && cluster.getReplicas(shard).isEmpty();
    }

    /** No event follows the resume cursor, which no event ever had as its position. */
    private static CompletableFuture<HostReply> readLostPartition(HostRequest.GetFeed read) {
        if (read.after() != FeedGap.MIN_RESUME_POSITION) {
            return completedFuture(new HostReply.CursorNotInBackup(FeedGap.MIN_RESUME_POSITION));
        }
        return new CompletableFuture<HostReply>()
                .completeOnTimeout(
                        new HostReply.FeedPage(List.of(), read.after(), false),
                        read.waitMillis(),
                        TimeUnit.MILLISECONDS);
    }

    private FullHttpResponse createPageResponse(
            ApiKey key,
            FeedCursor previous,
            HostReply.FeedPage page,
            @Nullable Long archivedPosition,
            boolean rulingsOnly) {
        Stream<ListedEvent> events = page.events().stream()
                .filter(event -> key.coversRoom(event.item().roomId()));
        FeedCursor next = previous;
        for (ListedEvent event : page.events()) {
            next = next.advanceTo(event.position());
        }
        String cursor = next.advanceTo(page.cursor()).formatCursor();
        return Responses.createJson(
                HttpResponseStatus.OK,
                rulingsOnly
                        ? new FeedPage(
                                events.filter(event ->
                                                RoomIds.isVisible(event.item().roomId()))
                                        .map(FeedRoutes::describeRuling)
                                        .toList(),
                                cursor,
                                archivedPosition)
                        : new FeedEventPage(
                                events.map(event -> markShowEvent(describeEvent(event), event.ruling())
                                                .withAttribution(
                                                        event.item()
                                                                .attribution()
                                                                .actor(),
                                                        Responses.formatTime(event.item()
                                                                .attribution()
                                                                .epochMillis())))
                                        .toList(),
                                cursor,
                                archivedPosition));
    }

    private static FeedEntry describeRuling(ListedEvent event) {
        RulingHeader header = requireNonNull(event.ruling());
        RulingSummary ruling = header.summary();
        ShowLink link = header.show();
        if (ruling.closeReason() == null) {
            return new FeedEntry(ruling.roomId(), ruling.question(), ruling.winner(), ruling.digest());
        }
        return new FeedEntry(
                ruling.roomId(),
                ruling.question(),
                ruling.winner(),
                ruling.digest(),
                requireNonNull(event.outcome()).getWinnerFlags(),
                ruling.winnerVerified(),
                Responses.getPublicName(ruling.closeReason()),
                link == null ? null : link.showId());
    }

    /**
     * A show's own events get their own types, so that a consumer which knows only rooms ignores them. A late winner is the
     * show's, although a room reports it.
     */
    private static FeedEvent markShowEvent(FeedEvent event, @Nullable RulingHeader header) {
        if (RoomIds.isShow(event.roomId())) {
            String type = event.type().equals("erased")
                    ? event.type()
                    : "show_" + event.type().replace("room_", "");
            return event.withShow(type, event.roomId());
        }
        ShowLink link = header == null ? null : header.show();
        if (link == null) {
            return event;
        }
        return event.lateAnswer() == null
                ? event.withShow(event.type(), link.showId())
                : FeedEvent.createLateWinner(event.position(), link.showId(), link.question(), null, event.lateAnswer())
                        .withShow("show_late_winner", link.showId());
    }

    private static FeedEvent describeEvent(ListedEvent event) {
        FeedItem item = event.item();
        String type = Responses.getPublicName(item.type());
        RulingHeader header = event.ruling();
        boolean followsRestore = item.mayLackJudgements(event.position());
        if (header == null) {
            return item.question() == 0
                    ? FeedEvent.withoutOutcome(
                            event.position(),
                            type,
                            item.roomId(),
                            null,
                            followsRestore && item.type() == FeedItem.Type.ROOM_CLOSED)
                    : FeedEvent.withoutOutcome(event.position(), "erased", item.roomId(), item.question(), false);
        }
        String digest = header.summary().digest();
        if (event.lateWinner() != null) {
            return FeedEvent.createLateWinner(
                    event.position(),
                    item.roomId(),
                    item.question(),
                    digest,
                    QuestionDocuments.describeLateWinner(event.lateWinner()));
        }
        QuestionOutcome outcome = requireNonNull(event.outcome());
        return new FeedEvent(
                        event.position(),
                        type,
                        item.roomId(),
                        item.question(),
                        digest,
                        Responses.getPublicName(header.evidence().reason()),
                        outcome.voided(),
                        outcome.getWinnerId(),
                        outcome.getWinnerFlags(),
                        outcome.winnerVerified(),
                        event.previousWinnerId(),
                        event.judgement() == null
                                ? null
                                : QuestionDocuments.describeJudgement(
                                        item.roomId(), item.question(), digest, event.judgement()),
                        null,
                        followsRestore)
                .withMargin(QuestionDocuments.findGainMillis(outcome), QuestionDocuments.findMarginMillis(outcome));
    }
}
