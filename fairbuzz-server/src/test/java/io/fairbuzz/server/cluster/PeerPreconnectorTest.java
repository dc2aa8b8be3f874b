package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.HostPort;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerPreconnectorTest {
    private static List<Member> createMembers(int nodeCount, int hostCount) {
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            var address = new HostPort("host" + index % hostCount, 1);
            members.add(new Member("n" + index, "http://node", address, "m", "z", true, false));
        }
        return members;
    }

    @ParameterizedTest
    @CsvSource({"8, 1, 7", "256, 256, 16", "257, 257, 0", "100, 1, 0", "1000, 125, 0"})
    void opensNoFullMeshThatWouldSaturateItsHost(int nodeCount, int hostCount, int expectedMessageCount) {
        List<String> recipients = new ArrayList<>();
        try (var preconnector =
                new PeerPreconnector("n0", () -> createMembers(nodeCount, hostCount), recipients::add)) {
            preconnector.handleTick();
        }
        assertThat(recipients).hasSize(expectedMessageCount);
    }

    @Test
    void contactsEachLivePeerOncePerIntervalAndAfterItsRestart() {
        List<Member> members = createMembers(21, 21);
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
