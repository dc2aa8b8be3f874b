package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.ROOM_ID;
import static io.fairbuzz.server.api.ApiServer.ROOM_PATH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedPlayer;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.JoinRequest;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinRoutesTest {
    private static final String CODE = "1ABCDEFGH";

    @AutoClose
    private final ApiServer server = new ApiServer();

    @BeforeEach
    void scriptShard() {
        server.cluster.raiseProtocolVersion();
        server.shard = request -> CompletableFuture.completedFuture(
                switch (request.unwrapCommand()) {
                    case HostRequest.FindAdmission find
                    when find.code().equals(CODE) -> new HostReply.Admission(ROOM_ID, null, " (pub)", 0, null);
                    case HostRequest.FindAdmission _ -> new HostReply.Failure(HostReply.Reason.JOIN_CODE_NOT_FOUND);
                    case HostRequest.ListPlayers _ ->
                        new HostReply.PlayerList(
                                List.of(new ListedPlayer("Ana (pub)", ListedPlayer.Presence.INVITED, null)), false);
                    case HostRequest.AddGuest add ->
                        new HostReply.Admission(
                                ROOM_ID, "Quiz", "", 1, add.guest().playerId());
                    case HostRequest.SetJoinCode set -> new HostReply.JoinCodeState(set.code(), 0);
                    default -> new HostReply.FencingTokenIssued(new FencingToken(1, 0));
                });
    }

    @Test
    void createsACodeOfTheRoomsShard() throws Exception {
        assertThat(server.call("PUT", ROOM_PATH + "/join-code", "{\"name_suffix\": \" (pub)\"}")
                        .body())
                .containsPattern("\"code\":\"1[0-9A-Z]{8}\",\"locked\":false,\"max_players\":200");
        assertThat(JoinCodeFormat.parseShard(JoinCodeFormat.createCode(1_234_567, new Random(1))))
                .isEqualTo(1_234_567);
    }

    @Test
    void acceptsACodeAndANameAsPeopleTypeThem() throws Exception {
        assertThat(sendJoin(" labc-def gh", " Zoe\u0308\u200b \t<b>\u202e "))
                .contains("\"player_id\":\"Zo\u00eb <b> (pub)\"", "\"token\"");
    }

    @Test
    void namesTheCauseOfEachRefusal() throws Exception {
        assertThat(sendJoin(CODE, null)).contains("player_not_found");
        assertThat(sendJoin(CODE, "\u0410NA")).contains("name_taken");
        for (String name : List.of("", " \u3164\u200d", "..", "a/../b", "x".repeat(59))) {
            assertThat(sendJoin(CODE, name)).contains("invalid_name");
        }
        assertThat(sendJoin(CODE, "x".repeat(3_000))).contains("too_large");
        for (String code : List.of("", "1ZZZZZZZZ", "ZZZZZZZZZZZZZZ", "../\u00e9")) {
            assertThat(sendJoin(code, "Sam")).contains("join_code_not_found");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Sam,sAM,true",
        "Sam,\uff33am,true",
        "Sam,S\u0430m,true",
        "Ian,lan,true",
        "Bob,B0b,true",
        "Sam,S\u200dam,true",
        "a b,a \u200d b,true",
        "Stra\u00dfe,STRASSE,true",
        "Ian,Lan,false",
        "Jos\u00e9,Jose,false",
        "Sam,Sam T,false"
    })
    void findsLookAlikes(String first, String second, boolean expected) {
        assertThat(!Collections.disjoint(GuestNames.computeKeys(first), GuestNames.computeKeys(second)))
                .isEqualTo(expected);
    }

    @Test
    void limitsEachCodeAndTheUnknownOnesSeparately() {
        var limiter = new JoinRateLimiter();
        limiter.recordKnownCode("busy");
        limiter.recordKnownCode("quiet");
        for (int index = 0; index < JoinRateLimiter.BURST_COUNT; index++) {
            limiter.admitRequest("busy", 0);
            limiter.admitRequest("guess" + index, 0);
            limiter.recordUnknownCode("guess" + index, 0);
        }

        assertThatThrownBy(() -> limiter.admitRequest("busy", 0)).hasMessageContaining("this join code");
        assertThatThrownBy(() -> limiter.admitRequest("guess", 0)).hasMessageContaining("unknown join codes");
        limiter.admitRequest("quiet", 0);
        limiter.admitRequest("busy", 1_000_000_000 / JoinRateLimiter.REQUESTS_PER_SECOND);
    }

    private String sendJoin(String code, String name) throws Exception {
        String body = HostJson.MAPPER.writeValueAsString(new JoinRequest(code, "0123456789abcdef", name));
        return server.callWithKey("", "POST", "/v1/join", body).body();
    }
}
