package io.fairbuzz.server.api;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.QuestionState;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.QuestionDocuments;
import io.fairbuzz.server.api.json.RouteParameters;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Certificates and their public keys. A certificate is signed when it is read, so no round waits for a signature. */
final class CertificateRoutes {
    private final ShardCalls shards;
    private final ClientSecurity security;
    private final Executor workers;

    CertificateRoutes(ShardCalls shards, ClientSecurity security, Executor workers) {
        this.shards = shards;
        this.security = security;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(
                        HttpMethod.GET,
                        RouteParameters.QUESTION_PATH + "/certificate",
                        Scope.READ,
                        this::getCertificate),
                new Route(
                        HttpMethod.GET,
                        SigningKeySet.PATH,
                        Scope.PUBLIC,
                        _ -> CompletableFuture.supplyAsync(this::getPublicKeys, workers)));
    }

    private FullHttpResponse getPublicKeys() {
        return Responses.createJson(
                HttpResponseStatus.OK, security.getCertificateSigner().getPublicKeys());
    }

    private CompletableFuture<FullHttpResponse> getCertificate(ApiRequest request) {
        String roomId = RouteParameters.getRoomId(request);
        int number = RouteParameters.parseQuestion(request);
        Cancellation cancellation = Cancellation.getCurrent();
        // The room is read first, so that the question has every judgement that preceded its close.
        return shards.callRoom(roomId, new HostRequest.GetRoom(roomId))
                .thenCompose(room -> cancellation
                        .callAsCurrent(() -> shards.readQuestion(request, roomId, number))
                        .thenApplyAsync(
                                question -> signQuestion(
                                        QuestionDocuments.describeQuestion(roomId, question),
                                        ((HostReply.RoomState) room).closed()),
                                workers));
    }

    private FullHttpResponse signQuestion(QuestionState question, boolean roomClosed) {
        Outcome outcome = question.outcome();
        if (outcome == null) {
            return Responses.createJson(HttpResponseStatus.ACCEPTED, Map.of("status", "collecting"));
        }
        Certificate certificate = new Certificate(
                question.roomId(),
                question.question(),
                outcome.digest(),
                question.body(),
                outcome.judgements(),
                outcome.voided(),
                outcome.winner(),
                outcome.judgementsMayBeMissing(),
                roomClosed);
        return Responses.createJson(
                HttpResponseStatus.OK, security.getCertificateSigner().signCertificate(certificate));
    }
}
