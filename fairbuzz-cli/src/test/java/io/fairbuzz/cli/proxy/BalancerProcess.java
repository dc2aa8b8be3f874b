package io.fairbuzz.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fairbuzz.loadtest.faults.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs a configuration of deploy/ on a loopback port, without TLS. Node n1 has the first of {@code nodeAddresses}. */
public final class BalancerProcess implements AutoCloseable {
    private static final Path NGINX = Path.of("/usr/sbin/nginx");
    private static final Path HAPROXY = Path.of("/usr/sbin/haproxy");

    private final Process process;

    private BalancerProcess(int port, Path program, String... arguments) throws IOException, InterruptedException {
        assumeTrue(Files.exists(program), program + " is not installed");
        ProcessBuilder builder = new ProcessBuilder(program.toString()).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.command().addAll(List.of(arguments));
        process = builder.start();
        Polling.waitUntil(() -> isListening(port), program + " to listen on port " + port, Duration.ofSeconds(30));
    }

    public static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    public static BalancerProcess startNginx(Path directory, int port, List<String> nodeAddresses)
            throws IOException, InterruptedException {
        return startNginx(directory, port, nodeAddresses, UnaryOperator.identity());
    }

    static BalancerProcess startNginx(Path directory, int port, List<String> nodeAddresses, UnaryOperator<String> edit)
            throws IOException, InterruptedException {
        String nodeIds = IntStream.rangeClosed(1, nodeAddresses.size())
                .mapToObj(number -> "n" + number)
                .collect(Collectors.joining("|"));
        String site = edit.apply(readConfig("nginx.conf", nodeAddresses))
                .replace("n1|n2|n3", nodeIds)
                .replace("443 ssl", "127.0.0.1:" + port)
                .replaceAll("ssl_certificate.*", "");
        String localPaths =
                " access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;"
                        + " uwsgi_temp_path uwsgi; scgi_temp_path scgi;";
        String main = readConfig("nginx-main.conf", nodeAddresses)
                .replace("443 ssl", "127.0.0.1:" + port)
                .replace("worker_processes auto", "worker_processes 1")
                .replace("/run/nginx.pid", "nginx.pid")
                .replace(
                        "/etc/nginx/conf.d/fairbuzz.conf;",
                        Files.writeString(directory.resolve("site.conf"), site) + ";" + localPaths);
        assertThat(site + main).doesNotContainPattern("(?m)^[^#\\n]*\\b(server|listen) (?!127\\.0\\.0\\.1:|\\{)");
        Files.writeString(directory.resolve("main.conf"), "daemon off; master_process off;\n" + main);
        return new BalancerProcess(port, NGINX, "-p", directory.toString(), "-c", "main.conf", "-e", "stderr");
    }

    static BalancerProcess startHaproxy(
            Path directory, int port, List<String> nodeAddresses, UnaryOperator<String> edit)
            throws IOException, InterruptedException {
        String config = edit.apply(readConfig("haproxy.cfg", nodeAddresses))
                .replaceAll("bind :443 .*", "bind 127.0.0.1:" + port)
                .replace("user haproxy", "nbthread 2")
                .replaceAll("maxconn \\d+", "maxconn 4000");
        assertThat(config).doesNotContainPattern("(?m)^ *(server \\S+|bind) (?!127\\.0\\.0\\.1:)");
        Path configFile = Files.writeString(directory.resolve("haproxy.cfg"), config);
        return new BalancerProcess(port, HAPROXY, "-db", "-f", configFile.toString());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    /** Repeats each line of n1 for every node. */
    private static String readConfig(String fileName, List<String> nodeAddresses) throws IOException {
        String config = Files.readString(Path.of("../deploy", fileName)).replaceAll(".*10\\.0\\.0\\.[23]:7400.*\n", "");
        return Pattern.compile(".*10\\.0\\.0\\.1:7400.*\n")
                .matcher(config)
                .replaceAll(line -> Matcher.quoteReplacement(IntStream.range(0, nodeAddresses.size())
                        .mapToObj(index -> line.group()
                                .replace("n1", "n" + (index + 1))
                                .replace("10.0.0.1:7400", nodeAddresses.get(index)))
                        .collect(Collectors.joining())));
    }

    private static boolean isListening(int port) {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
