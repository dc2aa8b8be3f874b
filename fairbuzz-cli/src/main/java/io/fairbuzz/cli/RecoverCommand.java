package io.fairbuzz.cli;

import io.fairbuzz.cli.cluster.KeysDirectoryOption;
import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.replication.recovery.RecoveryOverride;
import io.fairbuzz.server.transport.NodeTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends an operator's {@link RecoveryOverride} to the surviving nodes. */
@Command(
        name = "recover",
        description = {
            "Restarts replication groups that wait for nodes that are lost for good.",
            "Rulings that only the lost nodes hold are lost too. Never start those nodes with their old disks again.",
            "If most replicas run on their current disks, use confirm-disk, which loses nothing."
        })
final class RecoverCommand implements Callable<Integer> {
    @Mixin
    private KeysDirectoryOption keysDirectory;

    @Option(
            names = "--lost",
            split = ",",
            paramLabel = "ID",
            description = "The lost nodes. Omit those that run again with an empty disk.")
    private List<String> lostNodes = new ArrayList<>();

    @Option(
            names = "--peers",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Peer addresses of all nodes with a surviving replica of the affected groups.")
    private List<String> peers;

    @Option(names = "--group", paramLabel = "ID", description = "Only this group, as the node's log names it.")
    private @Nullable String groupId;

    @Option(names = "--accept-data-loss", description = "Confirms that published rulings may be lost. Required.")
    private boolean dataLossAccepted;

    @Option(
            names = "--disks-may-be-old",
            description =
                    "Also resets groups whose surviving majority cannot prove its disks current. That ends their games,"
                            + " and can discard rulings that those disks hold.")
    private boolean disksMayBeOld;

    @Override
    public Integer call() throws IOException {
        if (!dataLossAccepted) {
            throw new IllegalArgumentException(
                    "rulings that only " + (lostNodes.isEmpty() ? "the lost disks" : lostNodes)
                            + " hold would be lost; add --accept-data-loss to continue");
        }
        RecoveryOverride override = new RecoveryOverride(
                lostNodes.stream().map(NodeConfig::parseNodeId).toList(), groupId, disksMayBeOld);
        List<InetSocketAddress> addresses = OperatorTransport.parseAddresses(peers);
        try (NodeTransport transport = OperatorTransport.open(keysDirectory)) {
            List<RecoveryOverride.Outcome> outcomes = override.recoverGroups(transport, addresses);
            outcomes.forEach(outcome -> System.out.println(outcome.groupId() + ": " + outcome.description()));
            return outcomes.stream().allMatch(RecoveryOverride.Outcome::succeeded) ? 0 : 1;
        } catch (IOException e) {
            System.err.println("fairbuzz: " + e.getMessage());
            return 1;
        }
    }
}
