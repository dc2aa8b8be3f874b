package io.fairbuzz.server.api;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.server.auth.Access;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/** Questions, rulings and answers. */
final class QuestionRoutes {
    private static final String QUESTION_PATH = "/v1/rooms/{room_id}/questions/{question}";
    private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,18}");
    private static final int MAX_OFFSET = 1_000_000_000;

    private final ShardCalls shards;
    private final Executor workers;

    QuestionRoutes(ShardCalls shards, Executor workers) {
        this.shards = shards;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.PUT, QUESTION_PATH, Access.WRITE, this::openQuestion),
                new Route(HttpMethod.GET, QUESTION_PATH + "/ruling", Access.READ, this::getRuling),
                new Route(HttpMethod.GET, QUESTION_PATH + "/answers/{player_id}", Access.READ, this::getAnswer));
    }

    private CompletableFuture<FullHttpResponse> openQuestion(ApiRequest request) {
        String roomId = request.getPathParameter("room_id");
        QuestionSettings settings = RequestDecoder.decodeQuestion(request.body());
        int question = parseQuestion(request, ErrorCode.QUESTION_OUT_OF_ORDER);
        return shards.callRoom(roomId, new HostRequest.OpenQuestion(roomId, question, settings))
                .thenApply(reply -> Responses.createJson(
                        ((HostReply.Created) reply).retry() ? HttpResponseStatus.OK : HttpResponseStatus.CREATED,
                        new OpenedQuestion(roomId, question)));
    }

    private CompletableFuture<FullHttpResponse> getRuling(ApiRequest request) {
        HostRequest.GetRuling read = new HostRequest.GetRuling(
                request.getPathParameter("room_id"),
                parseQuestion(request, ErrorCode.QUESTION_NOT_FOUND),
                (int) request.getQueryInteger("offset", 0, 0, MAX_OFFSET),
                request.getPageLimit(HostLimits.MAX_PAGE_SIZE),
                request.getWaitMs());
        String replica = request.findQueryParameter("replica");
        if (replica != null && !replica.equals("local")) {
            throw ApiException.createFieldError("replica", "\"local\" or absent", replica);
        }
        return (replica == null ? shards.callRoom(read.roomId(), read) : shards.readLocalRuling(read))
                .thenApplyAsync(QuestionRoutes::createRulingResponse, workers);
    }

    private static FullHttpResponse createRulingResponse(HostReply reply) {
        if (reply instanceof HostReply.Pending) {
            return Responses.createJson(HttpResponseStatus.ACCEPTED, Map.of("status", "collecting"));
        }
        HostReply.RulingPage page = (HostReply.RulingPage) reply;
        return Responses.createResponse(
                HttpResponseStatus.OK,
                HttpHeaderValues.APPLICATION_JSON,
                RulingEncoder.encodePage(page.summary(), page.entries()));
    }

    private CompletableFuture<FullHttpResponse> getAnswer(ApiRequest request) {
        String roomId = request.getPathParameter("room_id");
        String playerId = request.getPathParameter("player_id");
        if (!HostLimits.isValidPlayerId(playerId)) {
            throw ApiException.createFieldError("player_id", RequestDecoder.PLAYER_ID_REQUIREMENT, playerId);
        }
        return shards.callRoom(
                        roomId,
                        new HostRequest.GetAnswer(
                                roomId, parseQuestion(request, ErrorCode.QUESTION_NOT_FOUND), playerId))
                .thenApplyAsync(
                        reply -> Responses.createJson(
                                HttpResponseStatus.OK, AnswerReports.createReport((HostReply.AnswerState) reply)),
                        workers);
    }

    /** An integer that no question can have is rejected with {@code outOfRangeCode}, like any other wrong number. */
    private static int parseQuestion(ApiRequest request, ErrorCode outOfRangeCode) {
        String text = request.getPathParameter("question");
        boolean isInteger = INTEGER.matcher(text).matches();
        long question = isInteger ? Long.parseLong(text) : 0;
        if (question < 1 || question > Integer.MAX_VALUE) {
            throw new ApiException(
                    isInteger ? outOfRangeCode : ErrorCode.INVALID_FIELD,
                    "question must be an integer from 1 to " + Integer.MAX_VALUE + ", got "
                            + ApiException.truncateValue(text));
        }
        return (int) question;
    }
}
