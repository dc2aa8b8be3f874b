package io.fairbuzz.server.api.rooms;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.PlayerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Signs the tokens of a room or a huge game, and selects their endpoints. Thread-safe. */
public record TokenIssuer(RoomPlacer placer, EndpointSelector endpoints, ClientSecurity security) {
    public static HostRequest createReservation(String roomId, TokenRequest request) {
        return new HostRequest.ReserveTokens(
                roomId, request.playerIds().size(), isForSpectators(request) ? List.of() : request.playerIds());
    }

    /** {@code selectRoom} takes a player ID. {@code reserved} is the reply to {@link HostRequest.ReserveTokens}. */
    public List<PlayerGrant> issueTokens(UnaryOperator<String> selectRoom, TokenRequest request, HostReply reserved) {
        long firstOrdinal = ((HostReply.TokensReserved) reserved).firstOrdinal();
        Duration lifetime = Duration.ofSeconds(request.lifetimeS());
        List<PlayerGrant> grants = new ArrayList<>();
        Map<String, Integer> countsByRoom = new HashMap<>();
        for (String playerId : request.playerIds()) {
            String roomId = selectRoom.apply(playerId);
            countsByRoom.merge(roomId, 1, Integer::sum);
            List<String> urls = endpoints.selectTokenEndpoints(roomId, firstOrdinal + grants.size(), lifetime);
            grants.add(new PlayerGrant(
                    playerId,
                    security.issuePlayerToken(new PlayerIdentity(roomId, playerId, isForSpectators(request)), lifetime),
                    urls));
        }
        countsByRoom.forEach(placer::recordTokens);
        return grants;
    }

    private static boolean isForSpectators(TokenRequest request) {
        return TokenRequest.SPECTATOR.equals(request.role());
    }
}
