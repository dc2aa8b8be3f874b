package io.fairbuzz.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RulingSummary;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupRoutesTest {
    private static final byte[] FEED_KEY = {2, 0, 0, 0, 0, 0, 0, 0, 1};
    private static final byte[] RULING_HEADER_KEY = {3, 0};

    @AutoClose
    private final ApiServer server = new ApiServer();

    @ParameterizedTest
    @CsvSource({"false, 3", "true, 4"})
    void onlyAPageThatThePreviousReleaseWouldMisreadHasAVersionThatItRefuses(boolean extended, int expectedVersion)
            throws Exception {
        server.cluster.raiseProtocolVersion();
        CloseEvidence.Reason reason = CloseEvidence.Reason.TIME_LIMIT;
        RulingHeader header = new RulingHeader(
                new RulingSummary("r", 1, 0, null, 0, "00", reason, false),
                new CloseEvidence(reason, 1, 1, 1, false, 1, CloseEvidence.UNKNOWN_COUNT),
                "00",
                1,
                extended);
        FeedItem.Type type = FeedItem.Type.JUDGEMENT;

        for (StoredValue value : List.of(
                new StoredValue(RULING_HEADER_KEY, header.encode()),
                new StoredValue(FEED_KEY, new FeedItem(type, "r", 1, 1, extended, false).encode()),
                new StoredValue(FEED_KEY, new FeedItem(type, "r", 1, 1, false, extended).encode()))) {
            assertThat(exportPageVersion(value)).isEqualTo(expectedVersion);
            assertThat(BackupPage.decode(new BackupPage(List.of(value)).encode())
                            .values())
                    .hasSize(1);
        }
    }

    @Test
    void malformedValueIsExported() throws Exception {
        server.cluster.raiseProtocolVersion();

        assertThat(exportPageVersion(new StoredValue(RULING_HEADER_KEY, new byte[] {9})))
                .isEqualTo(3);
    }

    private int exportPageVersion(StoredValue value) throws Exception {
        server.setReply(new HostReply.Values(List.of(value)));
        HttpResponse<String> response = server.callWithKey(
                server.keys.apiKeys().getFirst(), "GET", "/v1/cluster/shards/1/backup?checkpoint_id=1", "");
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body().charAt(0);
    }
}
