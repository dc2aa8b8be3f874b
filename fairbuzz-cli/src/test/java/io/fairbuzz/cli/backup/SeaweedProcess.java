package io.fairbuzz.cli.backup;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fairbuzz.cli.launcher.PortRanges;
import io.fairbuzz.loadtest.faults.Polling;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs SeaweedFS on loopback, as an S3-compatible store with one bucket and one key. */
final class SeaweedProcess implements AutoCloseable {
    static final String BUCKET = "backups";
    private static final String ACCESS_KEY = "test-access-key";
    private static final String SECRET_KEY = "test-secret-key";
    private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

    private final URI endpoint;
    private final Process process;

    SeaweedProcess(Path directory) throws IOException, InterruptedException {
        Optional<Path> program = Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(entry -> Path.of(entry, "weed"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent(), "weed is not on PATH");
        Path config = Files.writeString(
                Files.createDirectories(directory).resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(ACCESS_KEY, SECRET_KEY));
        int port = PortRanges.findFreeRange(2 * SERVICES.size());
        endpoint = URI.create("http://127.0.0.1:" + port);
        ProcessBuilder builder = new ProcessBuilder(
                        program.get().toString(),
                        "server",
                        "-ip=127.0.0.1",
                        "-dir=" + directory,
                        "-master.peers=none",
                        "-master.telemetry=false",
                        "-master.volumeSizeLimitMB=64",
                        "-volume.max=32",
                        "-volume.minFreeSpace=10MiB",
                        "-s3",
                        "-s3.config=" + config,
                        "-s3.port.iceberg=0")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile());
        for (String service : SERVICES) {
            builder.command().add("-" + service + ".port=" + port++);
            builder.command().add("-" + service + ".port.grpc=" + port++);
        }
        process = builder.start();
        try (S3Client client = S3Client.builder()
                .endpointOverride(endpoint)
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                .build()) {
            Polling.waitUntil(() -> createBucket(client), "SeaweedFS on " + endpoint, Duration.ofSeconds(90));
        } catch (IOException | InterruptedException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    /** Returns the variables with which `fairbuzz backup` reaches this store. Each ends with a newline, as a secret's value often does. */
    Map<String, String> getEnvironment() {
        return Map.of(
                "AWS_ENDPOINT_URL", endpoint + "\n",
                "AWS_REGION", "us-east-1\n",
                "AWS_ACCESS_KEY_ID", ACCESS_KEY + "\n",
                "AWS_SECRET_ACCESS_KEY", SECRET_KEY + "\n");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static boolean createBucket(S3Client client) {
        try {
            if (!client.listBuckets().buckets().isEmpty()) {
                return true;
            }
            client.createBucket(request -> request.bucket(BUCKET));
            return false;
        } catch (SdkException _) {
            return false;
        }
    }
}
