package io.fairbuzz.server.shard;

import static io.fairbuzz.server.shard.RoutingShardClient.maskAmbiguousReply;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RoutingShardClientTest {
    private static final HostReply UNAVAILABLE = new HostReply.Failure(HostReply.Reason.UNAVAILABLE);
    private static final FencingToken TOKEN = new FencingToken(1, 0);

    @Test
    void aStaleTokenIsDefiniteOnlyWithAKey() {
        HostRequest ban = new HostRequest.SetBan("r", "ana", "reason");
        HostReply stale = new HostReply.FencingTokenStale();
        assertThat(maskAmbiguousReply(new HostRequest.Fenced(TOKEN, ban), stale))
                .isEqualTo(UNAVAILABLE);
        assertThat(maskAmbiguousReply(new HostRequest.Fenced(TOKEN, ban, "key"), stale))
                .isEqualTo(stale);
    }

    @Test
    void aBulkOpeningDoesNotReportItsOwnAttemptAsAnEarlierRequest() {
        var settings = new QuestionSettings("1", 1, 0, null, null, List.of(), "00");
        var request = new HostRequest.Fenced(
                TOKEN,
                new HostRequest.OpenQuestions(
                        List.of(new QuestionId("a", 1), new QuestionId("b", 1)), settings, Map.of()),
                "key");
        HostReply created = new HostReply.Created(false);
        assertThat(maskAmbiguousReply(request, new HostReply.Replies(List.of(created, new HostReply.Created(true)))))
                .isEqualTo(new HostReply.Replies(List.of(created, UNAVAILABLE)));
    }
}
