package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.host.HostReply;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupRoutesTest {
    @AutoClose
    private final ApiServer server = new ApiServer();

    @Test
    void pageStatesTheProtocolVersionThatItsReaderNeeds() throws Exception {
        assertThat(exportPageVersion()).isEqualTo(4);

        server.cluster.raiseProtocolVersion();

        assertThat(exportPageVersion()).isEqualTo(6);
    }

    @Test
    void pageIsNotImportedBeforeEveryMemberReadsIt() throws Exception {
        HttpResponse<String> response = server.callWithKey(
                server.keys.apiKeys().getFirst(),
                "POST",
                "/v1/cluster/shards/1/backup?backup_id=00",
                new String(new BackupPage(5, List.of()).encode(), UTF_8));

        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.body()).contains("protocol_version=5");
    }

    @ParameterizedTest
    @CsvSource({"read, 403", "host, 403", "operate, 200"})
    void changesNeedTheScopeThatOpensThem(String keyId, int expectedStatus) throws Exception {
        server.setReply(new HostReply.ChangedValues(List.of(new StoredValue(new byte[] {1}, new byte[] {1}))));

        HttpResponse<String> response = server.callWithKey(
                ApiServer.getSecret(keyId), "GET", "/v1/cluster/shards/1/backup?checkpoint_id=1", "");

        assertThat(response.statusCode()).isEqualTo(expectedStatus);
    }

    private int exportPageVersion() throws Exception {
        server.setReply(new HostReply.Values(List.of()));
        HttpResponse<String> response = server.callWithKey(
                server.keys.apiKeys().getFirst(), "GET", "/v1/cluster/shards/1/backup?checkpoint_id=1", "");
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body().charAt(0);
    }
}
