package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.JoinCodeSettings;
import io.fairbuzz.protocol.host.JoinGrant;
import io.fairbuzz.protocol.host.JoinRequest;
import io.fairbuzz.protocol.host.RoomJoinCode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls for join codes, with which players choose their own names. Get an instance from {@link HostClient#joinCodes}. */
public final class JoinCodeClient {
    private final HostRequests requests;
    private final FencedWriter writer;

    JoinCodeClient(HostRequests requests, FencedWriter writer) {
        this.requests = requests;
        this.writer = writer;
    }

    /** Creates the room's code if it has none, and replaces all its settings. */
    public CompletableFuture<RoomJoinCode> setJoinCode(String roomId, JoinCodeSettings settings) {
        return sendWrite(HttpMethod.PUT, roomId, settings)
                .thenApply(response -> response.decodeBody(RoomJoinCode.class));
    }

    /** Needs a key that may create tokens. */
    public CompletableFuture<Optional<RoomJoinCode>> findJoinCode(String roomId) {
        return requests.sendRead(HostClient.getRoomPath(roomId) + "/join-code", 0)
                .thenApply(response -> response.status() == 404
                                && "join_code_not_found"
                                        .equals(new HostApiException(response)
                                                .getProblem()
                                                .code())
                        ? Optional.empty()
                        : Optional.of(response.decodeBody(RoomJoinCode.class)));
    }

    /** Players keep their names and tokens. The next {@link #setJoinCode} draws another code. */
    public CompletableFuture<Void> deleteJoinCode(String roomId) {
        return sendWrite(HttpMethod.DELETE, roomId, null).thenAccept(HostResponse::requireSuccess);
    }

    /** Exchanges a code and a name for a player's token. The route ignores the client's API key. */
    public CompletableFuture<JoinGrant> redeemJoinCode(JoinRequest request) {
        return requests.sendWrite(HttpMethod.POST, "/v1/join", request)
                .thenApply(response -> response.decodeBody(JoinGrant.class));
    }

    private CompletableFuture<HostResponse> sendWrite(HttpMethod method, String roomId, @Nullable Object body) {
        String roomPath = HostClient.getRoomPath(roomId);
        return writer.sendWrite(roomPath, HostRequests.createWrite(method, roomPath + "/join-code", body));
    }
}
