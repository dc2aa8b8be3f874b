package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShowFixture.EAST;
import static io.fairbuzz.core.scenario.ShowFixture.SHOW;
import static io.fairbuzz.core.scenario.ShowFixture.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import org.junit.jupiter.api.Test;

class SkippedRoomTest {
    @Test
    void hostCloseCountsThePlayersOfABusyRoomAsMissing() {
        var show = new ShowFixture(EAST, WEST);
        show.joinPlayer(EAST, "ana");
        var ben = show.joinPlayer(WEST, "ben");
        show.shard.openQuestion(1, 10_000);
        show.openQuestion(1, false);
        show.shard.advanceMillis(500);
        show.sendAnswer(ben, 300, "a");
        show.submitRequest(new HostRequest.CloseQuestion(SHOW, 1));
        show.shard.advanceMillis(100);

        assertThat(ben.ruling.summary().winner()).isEqualTo("ben");
        assertThat(show.getQuestion(1).ruling().evidence().missingCount()).isEqualTo(1);
    }
}
