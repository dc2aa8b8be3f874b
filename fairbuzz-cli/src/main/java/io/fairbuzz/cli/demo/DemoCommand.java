package io.fairbuzz.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.loadtest.faults.DiskImage;
import io.fairbuzz.loadtest.faults.NodeProcess;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description =
                "Play simulated questions on a temporary 3-node cluster, crash its primary, and check the rulings.")
public final class DemoCommand implements Callable<Integer> {
    private static final int CLUSTER_SIZE = 3;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--serve",
            description = "Keep the cluster up afterward, with simulated opponents for the browser pages.")
    private boolean serve;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of 12 loopback ports. Default: free ports.")
    private int basePort = LocalClusterOptions.ANY_FREE_PORTS;

    /** Set after a failure, so that the node logs outlive the process. */
    private volatile boolean keepDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        DemoPrinter printer = new DemoPrinter(spec.commandLine().getOut());
        Path directory = Files.createTempDirectory("fairbuzz-demo");
        printer.printHeading("Starting " + CLUSTER_SIZE + " Fairbuzz nodes in " + directory);
        DemoCluster cluster = DemoCluster.start(
                LocalClusterOptions.of(directory, CLUSTER_SIZE).withBasePort(basePort));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(cluster, directory, printer)));
        cluster.getNodes().forEach(node -> printer.printLine(node + "  " + node.getHttpUrl()));

        boolean passed = false;
        try {
            passed = new DemoScript(cluster, printer).playQuestions();
        } finally {
            keepDirectory = !passed;
        }
        if (!passed) {
            return ExitCode.SOFTWARE;
        }
        if (serve) {
            servePages(cluster, printer);
        }
        printer.printLine("To play against these opponents in a browser, run: bin/fairbuzz demo --serve");
        return ExitCode.OK;
    }

    /** Prints the URLs of the pages for a new room with opponents, and blocks until the process is stopped. */
    private static void servePages(DemoCluster cluster, DemoPrinter printer) throws IOException, InterruptedException {
        printer.printHeading("Play in your browser: open the player page, then ask a question on the host page");
        SimulatedRoom room = DemoScript.createRoom(cluster);
        URI baseUrl = cluster.getNodes().getFirst().getHttpUrl();
        String apiKey = URLEncoder.encode(cluster.launcher().getManifest().apiKey(), UTF_8);
        printer.printLine("Player    " + baseUrl + "/play#token="
                + URLEncoder.encode(room.createGrant("you").token(), UTF_8));
        printer.printLine("Host      " + baseUrl + "/host#api_key=" + apiKey + "&room_id="
                + URLEncoder.encode(room.getRoomId(), UTF_8));
        printer.printLine("Cluster   " + baseUrl + "/cluster#api_key=" + apiKey);
        printer.printLine("Manifest  " + cluster.launcher().getManifestFile());
        printer.printLine("Press Ctrl-C to stop the cluster and delete its data.");
        Thread.currentThread().join();
    }

    private void removeCluster(DemoCluster cluster, Path directory, DemoPrinter printer) {
        cluster.close();
        if (keepDirectory) {
            printer.printLine("The node logs are in " + directory);
            return;
        }
        try {
            for (NodeProcess node : cluster.getNodes()) {
                node.waitUntilExited();
            }
            DiskImage.emptyDirectory(directory);
            Files.delete(directory);
        } catch (IOException | InterruptedException e) {
            printer.printLine("Cannot delete " + directory + ": " + e);
        }
    }
}
