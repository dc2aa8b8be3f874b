package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.ROOM_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.archive.Guest;
import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.JoinCodeSettings;
import io.fairbuzz.protocol.host.JoinGrant;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.RoomJoinCode;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.JsonFields;
import io.fairbuzz.server.api.rooms.TokenIssuer;
import io.fairbuzz.server.auth.PlayerIdentity;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A room's join code, and the public route on which a guest exchanges it and a name for a token. */
final class JoinRoutes {
    private static final String CODE_PATH = ROOM_PATH + "/join-code";
    private static final Pattern DEVICE_KEY = Pattern.compile("[!-~]{16,128}");

    /** How a lookup fails for a code whose shard does not exist, or has lost its data. */
    private static final Set<ErrorCode> ABSENCE_CODES = Set.of(
            ErrorCode.JOIN_CODE_NOT_FOUND,
            ErrorCode.ROOM_NOT_FOUND,
            ErrorCode.NOT_IN_BACKUP,
            ErrorCode.DATA_MAY_BE_LOST);

    private static final Set<ErrorCode> REFUSAL_CODES =
            Set.of(ErrorCode.ROOM_LOCKED, ErrorCode.ROOM_FULL, ErrorCode.ROOM_CLOSED, ErrorCode.PLAYER_BANNED);

    private final ShardCalls shards;
    private final TokenIssuer tokens;
    private final Executor workers;
    private final SecureRandom random = new SecureRandom();
    private final JoinRateLimiter limiter = new JoinRateLimiter();

    JoinRoutes(ShardCalls shards, TokenIssuer tokens, Executor workers) {
        this.shards = shards;
        this.tokens = tokens;
        this.workers = workers;
    }

    /** A code yields tokens, so reading it needs the same scope as creating them. */
    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, CODE_PATH, Scope.HOST, this::getCode),
                new Route(HttpMethod.PUT, CODE_PATH, Scope.HOST, this::setCode),
                new Route(
                        HttpMethod.DELETE,
                        CODE_PATH,
                        Scope.HOST,
                        request -> shards.changeRoom(request, new HostRequest.SetJoinCode(getRoomId(request), null))),
                new Route(HttpMethod.POST, "/v1/join", Scope.PUBLIC, this::joinRoom));
    }

    private CompletableFuture<FullHttpResponse> getCode(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.callRoom(roomId, new HostRequest.GetJoinCode(roomId)).thenApply(this::describeCode);
    }

    private CompletableFuture<FullHttpResponse> setCode(ApiRequest request) {
        String roomId = getRoomId(request);
        JsonFields fields = JsonFields.parseBody(request.body(), List.of("locked", "max_players", "name_suffix"));
        String suffix = fields.findString(
                "name_suffix",
                text -> PlayerIdentity.isValidSubject("x" + text)
                        && text.getBytes(UTF_8).length <= JoinCodeSettings.MAX_SUFFIX_BYTES,
                "the end of a player ID, of at most " + JoinCodeSettings.MAX_SUFFIX_BYTES + " bytes of UTF-8");
        JoinCode code = new JoinCode(
                JoinCodeFormat.createCode(RoomIds.parseShard(roomId), random),
                fields.getBoolean("locked", false),
                fields.getInteger(
                        "max_players", JoinCodeSettings.DEFAULT.maxPlayers(), 1, JoinCodeSettings.MAX_PLAYER_COUNT),
                suffix == null ? "" : suffix);
        return shards.callFenced(request, new HostRequest.SetJoinCode(roomId, code))
                .thenApply(this::describeCode);
    }

    /** The host page reads the code through the node to which it sends the players, which may lack the shard. */
    private FullHttpResponse describeCode(HostReply reply) {
        HostReply.JoinCodeState state = (HostReply.JoinCodeState) reply;
        JoinCode code = state.code();
        limiter.recordKnownCode(code.code());
        return Responses.createJson(
                HttpResponseStatus.OK,
                new RoomJoinCode(
                        code.code(), code.locked(), code.maxGuestCount(), code.nameSuffix(), state.guestCount()));
    }

    private CompletableFuture<FullHttpResponse> joinRoom(ApiRequest request) {
        JsonFields fields = JsonFields.parseBody(request.body(), List.of("code", "device_key", "name"));
        String code = JoinCodeFormat.normalizeCode(fields.requireString("code", _ -> true, "a string"));
        String deviceKey =
                fields.requireString("device_key", DEVICE_KEY.asMatchPredicate(), "16 to 128 visible ASCII characters");
        String deviceHash = HexFormat.of().formatHex(Sha256.hashText(deviceKey));
        String name = fields.findString("name", _ -> true, "a string");
        return recordLocalCode(code)
                .thenCompose(_ -> findAdmission(code, deviceHash))
                .thenComposeAsync(
                        admission -> admission.playerId() == null
                                ? addGuest(admission, code, name, deviceHash)
                                : completedFuture(admission),
                        workers)
                .thenApplyAsync(this::issueToken, workers);
    }

    /** Exempts a code in this node's own store from the limit that other clients' wrong codes have reached. */
    private CompletableFuture<Void> recordLocalCode(String code) {
        if (!limiter.isRefusedAsUnknown(code, System.nanoTime())) {
            return completedFuture(null);
        }
        return shards.hasLocalJoinCode(JoinCodeFormat.parseShard(code), code).thenAccept(stored -> {
            if (stored) {
                limiter.recordKnownCode(code);
            }
        });
    }

    private CompletableFuture<HostReply.Admission> findAdmission(String code, String deviceHash) {
        limiter.admitRequest(code, System.nanoTime());
        return shards.callRooms(JoinCodeFormat.parseShard(code), new HostRequest.FindAdmission(code, deviceHash))
                .handle((reply, failure) -> {
                    if (failure != null && hasAnyCode(failure, ABSENCE_CODES)) {
                        limiter.recordUnknownCode(code, System.nanoTime());
                        throw new ApiException(
                                ErrorCode.JOIN_CODE_NOT_FOUND, "no room has code=" + ApiException.truncateValue(code));
                    }
                    if (failure == null || hasAnyCode(failure, REFUSAL_CODES)) {
                        limiter.recordKnownCode(code);
                    }
                    if (failure != null) {
                        throw new CompletionException(RequestDispatcher.unwrapFailure(failure));
                    }
                    return (HostReply.Admission) reply;
                });
    }

    private static boolean hasAnyCode(Throwable failure, Set<ErrorCode> codes) {
        return RequestDispatcher.unwrapFailure(failure) instanceof ApiException error
                && codes.contains(error.getCode());
    }

    /** The shard compares the name with all guests. It has no name keys of other players, so their first page is compared here. */
    private CompletableFuture<HostReply.Admission> addGuest(
            HostReply.Admission admission, String code, @Nullable String name, String deviceHash) {
        if (name == null) {
            throw new ApiException(ErrorCode.PLAYER_NOT_FOUND, "this device_key has not joined the room; send a name");
        }
        String roomId = admission.roomId();
        String playerId = GuestNames.createPlayerId(name, admission.nameSuffix());
        Guest guest = new Guest(playerId, GuestNames.computeKeys(playerId), deviceHash);
        return shards.callRoom(roomId, new HostRequest.ListPlayers(roomId, "", HostLimits.MAX_LIST_PAGE_SIZE))
                .thenComposeAsync(
                        // The look-alike may be this guest, if an earlier attempt has just succeeded.
                        list -> shards.callRoom(
                                roomId,
                                hasLookAlike((HostReply.PlayerList) list, guest)
                                        ? new HostRequest.FindAdmission(code, deviceHash)
                                        : new HostRequest.AddGuest(roomId, code, guest)),
                        workers)
                .thenApply(HostReply.Admission.class::cast);
    }

    private static boolean hasLookAlike(HostReply.PlayerList list, Guest guest) {
        return list.players().stream()
                .anyMatch(player -> !Collections.disjoint(GuestNames.computeKeys(player.playerId()), guest.nameKeys()));
    }

    private FullHttpResponse issueToken(HostReply.Admission admission) {
        if (admission.playerId() == null) {
            throw ShardCalls.createRoomError(HostReply.Reason.NAME_TAKEN, admission.roomId());
        }
        PlayerGrant grant = tokens.issueTokens(
                        _ -> admission.roomId(),
                        new TokenRequest(List.of(admission.playerId()), HostLimits.DEFAULT_TOKEN_LIFETIME_S),
                        new HostReply.TokensReserved(admission.guestCount()))
                .getFirst();
        return Responses.createJson(
                HttpResponseStatus.OK,
                new JoinGrant(
                        admission.roomId(), admission.roomName(), grant.playerId(), grant.token(), grant.endpoints()));
    }
}
