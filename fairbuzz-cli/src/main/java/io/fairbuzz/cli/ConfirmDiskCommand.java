package io.fairbuzz.cli;

import io.fairbuzz.cli.cluster.KeysDirectoryOption;
import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.replication.replica.DiskConfirmation;
import io.fairbuzz.server.transport.NodeTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends an operator's {@link DiskConfirmation} to restarted nodes. */
@Command(
        name = "confirm-disk",
        description = {
            "States that restarted nodes have their current disks, so that they serve while another node is down. Ends no game.",
            "Start the missing node instead if you can, and otherwise make sure that its process has ended.",
            "If a confirmed disk is an old copy, published rulings can be lost and ruled again."
        })
final class ConfirmDiskCommand implements Callable<Integer> {
    @Mixin
    private KeysDirectoryOption keysDirectory;

    @Option(
            names = "--peers",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Peer addresses of the nodes whose disks are current.")
    private List<String> peers;

    @Option(
            names = "--stopped",
            split = ",",
            paramLabel = "ID",
            description = "Nodes whose processes have ended for certain. Needed only if the command asks for it.")
    private List<String> stoppedNodes = new ArrayList<>();

    @Option(names = "--accept-data-loss", description = "Confirms that rulings may be lost if a disk is old. Required.")
    private boolean dataLossAccepted;

    @Override
    public Integer call() throws IOException {
        if (!dataLossAccepted) {
            throw new IllegalArgumentException(
                    "if a disk of " + peers
                            + " is an old copy, published rulings can be lost and ruled again; add --accept-data-loss to continue");
        }
        List<InetSocketAddress> addresses = OperatorTransport.parseAddresses(peers);
        List<String> stoppedNodeIds =
                stoppedNodes.stream().map(NodeConfig::parseNodeId).toList();
        try (NodeTransport transport = OperatorTransport.open(keysDirectory)) {
            List<DiskConfirmation.Outcome> outcomes =
                    DiskConfirmation.confirmDisks(transport, addresses, stoppedNodeIds);
            outcomes.forEach(outcome -> System.out.println(outcome.description()));
            return outcomes.stream().allMatch(DiskConfirmation.Outcome::succeeded) ? 0 : 1;
        }
    }
}
