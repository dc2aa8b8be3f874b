package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.config.HostPort;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerPreconnectorTest {
    @Test
    void contactsEachLivePeerOncePerIntervalAndAfterItsRestart() {
        List<Member> members = new ArrayList<>();
        for (int index = 0; index <= 20; index++) {
            members.add(new Member("n" + index, "http://node", new HostPort("node", 1), "m", "z", true, false));
        }
        List<String> recipients = new ArrayList<>();
        try (var preconnector = new PeerPreconnector("n0", () -> members, recipients::add)) {
            preconnector.handleTick();
            assertThat(recipients).hasSize(PeerPreconnector.MAX_MESSAGES_PER_TICK);
            for (int tick = 1; tick < PeerPreconnector.REFRESH_TICKS; tick++) {
                preconnector.handleTick();
            }
            assertThat(recipients).hasSize(20).doesNotHaveDuplicates().doesNotContain("n0");

            recipients.clear();
            preconnector.handleTick();
            assertThat(recipients).contains("n1");
            members.set(1, members.get(1).withLive(false));
            preconnector.handleTick();
            recipients.clear();
            members.set(1, members.get(1).withLive(true));
            preconnector.handleTick();
            assertThat(recipients).containsExactly("n1");
        }
    }
}
