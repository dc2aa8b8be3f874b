package io.fairbuzz.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.Standing;
import io.fairbuzz.core.model.StandingsSummary;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.StandingsPage;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.RouteParameters;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The standings of rooms and shows. They count only published questions, so every key gets the same. */
record StandingsRoutes(ShardCalls shards, Executor workers) {
    /** A cursor is the version of the standings and an offset. */
    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,10}-[0-9]{1,10})-([0-9]{1,9})");

    List<Route> getRoutes() {
        Map<String, BiFunction<ApiRequest, String, CompletableFuture<FullHttpResponse>>> handlers = Map.of(
                "/standings", this::getPage, "/standings/{player_id}", this::getPlayer, "/standings.csv", this::getCsv);
        List<Route> routes = new ArrayList<>();
        handlers.forEach((path, handler) -> {
            routes.add(new Route(
                    HttpMethod.GET,
                    RouteParameters.ROOM_PATH + path,
                    Scope.READ,
                    request -> handler.apply(request, RouteParameters.getRoomId(request))));
            routes.add(ShowRoutes.createRoute(HttpMethod.GET, RouteParameters.SHOW_PATH + path, Scope.READ, handler));
        });
        return routes;
    }

    private CompletableFuture<FullHttpResponse> getPage(ApiRequest request, String roomId) {
        String cursor = RouteParameters.getTextCursor(request);
        Matcher parts = CURSOR.matcher(cursor);
        if (!cursor.isEmpty() && !parts.matches()) {
            throw ApiException.createFieldError("after", "the field next of a page of standings", cursor);
        }
        int offset = cursor.isEmpty() ? 0 : Integer.parseInt(parts.group(2));
        return readStandings(new HostRequest.GetStandings(
                        roomId, offset, request.getPageLimit(HostLimits.DEFAULT_LIST_PAGE_SIZE), List.of()))
                .thenApplyAsync(
                        list -> {
                            String version = formatVersion(list.summary());
                            if (!cursor.isEmpty() && !parts.group(1).equals(version)) {
                                throw new ApiException(
                                        ErrorCode.STANDINGS_CHANGED,
                                        "a ruling or a judgement has changed the standings since after=" + cursor
                                                + " was returned; start again at the first page");
                            }
                            int end = offset + list.page().size();
                            return createResponse(
                                    list.summary(),
                                    list.page(),
                                    end < list.summary().playerCount() ? version + "-" + end : null);
                        },
                        workers);
    }

    private CompletableFuture<FullHttpResponse> getPlayer(ApiRequest request, String roomId) {
        return readStandings(
                        new HostRequest.GetStandings(roomId, 0, 0, List.of(RouteParameters.parsePlayerId(request))))
                .thenApply(list -> createResponse(list.summary(), list.players(), null));
    }

    private CompletableFuture<FullHttpResponse> getCsv(ApiRequest request, String roomId) {
        return appendPages(roomId, new StandingsCsv(), null, Cancellation.getCurrent())
                .thenApply(csv -> {
                    FullHttpResponse response = Responses.createResponse(
                            HttpResponseStatus.OK, "text/csv; charset=utf-8", csv.toByteArray());
                    response.headers()
                            .set(HttpHeaderNames.CONTENT_DISPOSITION, "attachment; filename=\"standings.csv\"");
                    return response;
                });
    }

    /** {@code csv} has the first rows of {@code version}, which is null before the first page. A change starts the file again. */
    private CompletableFuture<StandingsCsv> appendPages(
            String roomId, StandingsCsv csv, @Nullable StandingsSummary version, Cancellation cancellation) {
        return cancellation
                .callAsCurrent(() -> readStandings(
                        new HostRequest.GetStandings(roomId, csv.getRowCount(), HostLimits.MAX_PAGE_SIZE, List.of())))
                .thenComposeAsync(
                        list -> {
                            if (version != null && !version.equals(list.summary())) {
                                return appendPages(roomId, new StandingsCsv(), null, cancellation);
                            }
                            list.page().forEach(csv::appendRow);
                            return csv.getRowCount() < list.summary().playerCount()
                                    ? appendPages(roomId, csv, list.summary(), cancellation)
                                    : completedFuture(csv);
                        },
                        workers);
    }

    private CompletableFuture<HostReply.StandingList> readStandings(HostRequest.GetStandings request) {
        return shards.callRoom(request.roomId(), request).thenApply(HostReply.StandingList.class::cast);
    }

    private static String formatVersion(StandingsSummary summary) {
        return summary.question() + "-" + summary.judgementCount();
    }

    private static FullHttpResponse createResponse(
            StandingsSummary summary, List<Standing> standings, @Nullable String next) {
        return Responses.createJson(
                HttpResponseStatus.OK,
                new StandingsPage(
                        summary.question(),
                        summary.judgementCount(),
                        summary.playerCount(),
                        standings.stream()
                                .map(entry -> new StandingsPage.Entry(
                                        entry.rank(),
                                        entry.playerId(),
                                        entry.points(),
                                        entry.winCount(),
                                        entry.correctCount()))
                                .toList(),
                        next));
    }
}
