package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.ROOM_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.SHOW_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.HostMessage;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.RoomMessage;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.JsonFields;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends the host's message to one room, many rooms or a show. */
record MessageRoutes(ShardCalls shards, Announcements announcements) {
    private static final String MESSAGE = "message";

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, ROOM_PATH + "/message", Scope.READ, this::getMessage),
                new Route(
                        HttpMethod.PUT,
                        ROOM_PATH + "/message",
                        Scope.HOST,
                        request -> announcements.announceToRoom(request, decodeCommand(request))),
                new Route(HttpMethod.POST, "/v1/messages", Scope.HOST, this::sendToRooms).allowNamespaces(),
                ShowRoutes.createCommand(
                        HttpMethod.PUT,
                        SHOW_PATH + "/message",
                        Scope.HOST,
                        (request, showId) -> announcements.announceToShow(request, showId, decodeCommand(request))));
    }

    private CompletableFuture<FullHttpResponse> getMessage(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.callRoom(roomId, new HostRequest.GetMessage(roomId)).thenApply(reply -> {
            HostMessage message = ((HostReply.Message) reply).message();
            return Responses.createJson(
                    HttpResponseStatus.OK,
                    new RoomMessage(
                            message.revision(),
                            HostJson.MAPPER.getNodeFactory().rawValueNode(new RawValue(message.json()))));
        });
    }

    private CompletableFuture<FullHttpResponse> sendToRooms(ApiRequest request) {
        JsonFields fields = JsonFields.parseBody(request.body(), List.of("room_ids", MESSAGE));
        return announcements.announceToRooms(
                request,
                Announcements.decodeRoomGroups(request, fields, HostLimits.MAX_MESSAGE_ROOM_COUNT),
                decodeCommand(fields));
    }

    private static HostRequest.Announce decodeCommand(ApiRequest request) {
        return decodeCommand(JsonFields.parseBody(request.body(), List.of(MESSAGE)));
    }

    private static HostRequest.Announce decodeCommand(JsonFields fields) {
        String json = fields.requireSource(MESSAGE);
        int byteCount = json.getBytes(UTF_8).length;
        if (byteCount > HostLimits.MAX_MESSAGE_BYTES) {
            throw new ApiException(
                    ErrorCode.TOO_LARGE,
                    "message must be at most " + HostLimits.MAX_MESSAGE_BYTES + " bytes of JSON, got " + byteCount);
        }
        return new HostRequest.SendMessage(List.of(), json);
    }
}
