package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.ReplicaPacket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a gateway and a primary send while some node runs release 0.5.0. */
class StreamVersionTest {
    private final ShardFixture shard = new ShardFixture();
    private final List<Encodable> messages = new ArrayList<>();

    StreamVersionTest() {
        shard.packetListener = packet -> {
            switch (packet) {
                case GatewayPacket.Batch batch -> messages.addAll(batch.messages());
                case ReplicaPacket.Batch batch -> messages.addAll(batch.messages());
                default -> messages.add(packet);
            }
        };
    }

    @Test
    void protocolFiveSendsNoMessageOfProtocolSix() {
        playQuestionWithFailover(NodeProtocol.VERSION_5);

        assertThat(messages)
                .hasAtLeastOneElementOfType(PrimaryMessage.Probe.class)
                .doesNotHaveAnyElementsOfTypes(
                        PrimaryMessage.StandbyState.class,
                        GatewayMessage.ReportFanOut.class,
                        GatewayMessage.ReportFirstPrompt.class);
        assertThat(listMessages(GatewayMessage.SubmitAnswer.class))
                .extracting(answer -> answer.timing().disturbanceMask())
                .containsOnly(1);
    }

    @Test
    void protocolSixSendsThem() {
        playQuestionWithFailover(NodeProtocol.VERSION_6);

        assertThat(messages)
                .hasAtLeastOneElementOfType(PrimaryMessage.StandbyState.class)
                .hasAtLeastOneElementOfType(GatewayMessage.ReportFanOut.class);
    }

    /** A primary of release 0.5.0 ignores a timeout that does not name the open question. */
    @Test
    void timeoutNamesTheQuestionOfItsProbe() {
        shard.protocolVersion = NodeProtocol.VERSION_5;
        shard.joinSpectators(shard.gatewayA, 3);
        TestConnection player = shard.joinPlayer(shard.gatewayA, "player");
        TestConnection standby = shard.joinStandby(shard.gatewayB, "player");
        shard.advanceMillis(5000);
        player.silent = true;
        standby.silent = true;
        shard.packetListener = shard.packetListener.andThen(packet -> {
            if (packet instanceof ReplicaPacket.Batch batch) {
                batch.messages()
                        .replaceAll(message -> message instanceof PrimaryMessage.Probe probe
                                ? new PrimaryMessage.Probe(probe.handle(), 7, probe.superseded())
                                : message);
            }
        });
        shard.openQuestion(1, 600);
        shard.advanceMillis(8000);

        assertThat(listMessages(GatewayMessage.ReportLiveness.class))
                .anyMatch(report -> report.liveness().isTimedOut() && report.question() == 7);
    }

    private void playQuestionWithFailover(int protocolVersion) {
        shard.protocolVersion = protocolVersion;
        TestConnection main = shard.joinPlayer(shard.gatewayA, "player");
        TestConnection standby = shard.joinStandby(shard.gatewayB, "player");
        shard.advanceMillis(5000);
        main.silent = true;
        shard.openQuestion(1, 5000);
        shard.advanceMillis(600);
        shard.failOver();
        shard.advanceMillis(1000);
        standby.sendAnswer(200);
        shard.advanceMillis(500);
    }

    private <T> List<T> listMessages(Class<T> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
