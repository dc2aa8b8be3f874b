package io.fairbuzz.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.host.HostReply;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BackupRoutesTest {
    private static final int RELEASE_0_3_MAX_PAGE_VERSION = 3;

    @AutoClose
    private final ApiServer server = new ApiServer();

    /** Expected to fail: release 0.3.0 decodes pages in {@code backup} as in {@code restore}, so a higher version would stop both. */
    @Test
    void pageOfAnUpgradedClusterHasAVersionThatThePreviousReleaseDoesNotRestore() throws Exception {
        server.cluster.raiseProtocolVersion();
        server.setReply(new HostReply.Values(List.of()));

        HttpResponse<String> response = server.callWithKey(
                server.keys.apiKeys().getFirst(), "GET", "/v1/cluster/shards/1/backup?checkpoint_id=1", "");

        assertThat(response.statusCode()).isEqualTo(200);
        int pageVersion = response.body().charAt(0);
        assertThatThrownBy(
                        () -> assertThat(pageVersion).isGreaterThan(RELEASE_0_3_MAX_PAGE_VERSION),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }
}
