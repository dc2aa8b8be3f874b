package io.fairbuzz.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.StaticCluster;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterWithoutMapTest {
    @ParameterizedTest
    @CsvSource({"PUBLIC, false", "METRICS, false", "READ, true", "HOST, true", "JUDGE, true", "OPERATE, true"})
    void keyIsRefusedUntilTheRevocationsAreKnown(Scope scope, boolean needsMap) {
        StaticCluster cluster = new StaticCluster();
        Route route = new Route(HttpMethod.GET, "/v1/test", scope, _ -> null);
        Router router = new Router(List.of(route), null, cluster.getView()::hasMap);
        ApiKey key = new ApiKey("key", "s".repeat(32), List.of(Scope.OPERATE), null);
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/test");

        if (needsMap) {
            assertThatThrownBy(() -> router.resolveRequest(head, key)).hasMessageContaining("has not joined");
            cluster.raiseProtocolVersion();
        }
        assertThat(router.resolveRequest(head, key).route()).isSameAs(route);
    }
}
