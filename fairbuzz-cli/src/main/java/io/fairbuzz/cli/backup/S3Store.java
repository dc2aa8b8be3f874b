package io.fairbuzz.cli.backup;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Stores objects as {@code <prefix><group>/<name>} in a bucket. It contacts only {@code endpoint}, and no metadata service. */
final class S3Store implements ObjectStore {
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_LIST_PAGE_SIZE = 1000;

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /** {@code prefix} is empty, or ends with a slash. */
    S3Store(URI endpoint, String region, AwsCredentialsProvider credentials, String bucket, String prefix) {
        this.bucket = bucket;
        this.prefix = prefix;
        this.client = S3Client.builder()
                .endpointOverride(endpoint)
                .region(Region.of(region))
                .credentialsProvider(credentials)
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                // Many compatible stores refuse checksum trailers, and each object has its own checksums.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
                .build();
    }

    @Override
    public void putObject(String group, String name, byte[] content) throws IOException {
        sendRequest(() -> client.putObject(
                request -> request.bucket(bucket).key(getKey(group, name)), RequestBody.fromBytes(content)));
    }

    @Override
    public boolean createObject(String group, String name, byte[] content) throws IOException {
        return sendRequest(() -> {
            try {
                client.putObject(
                        request ->
                                request.bucket(bucket).key(getKey(group, name)).ifNoneMatch("*"),
                        RequestBody.fromBytes(content));
                return true;
            } catch (S3Exception exception) {
                if (exception.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
                    throw exception;
                }
                return false;
            }
        });
    }

    @Override
    public byte @Nullable [] findObject(String group, String name) throws IOException {
        try {
            return sendRequest(() -> client.getObjectAsBytes(
                            request -> request.bucket(bucket).key(getKey(group, name)))
                    .asByteArrayUnsafe());
        } catch (IOException exception) {
            if (exception.getCause() instanceof NoSuchKeyException) {
                return null;
            }
            throw exception;
        }
    }

    @Override
    public List<String> listNames(String group, int limit) throws IOException {
        String groupPrefix = getKey(group, "");
        return sendRequest(() -> client
                .listObjectsV2Paginator(request ->
                        request.bucket(bucket).prefix(groupPrefix).maxKeys(Math.min(limit, MAX_LIST_PAGE_SIZE)))
                .contents()
                .stream()
                .map(object -> object.key().substring(groupPrefix.length()))
                .filter(name -> !name.isEmpty())
                .limit(limit)
                .toList());
    }

    @Override
    public void deleteObject(String group, String name) throws IOException {
        sendRequest(() -> client.deleteObject(request -> request.bucket(bucket).key(getKey(group, name))));
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }

    private String getKey(String group, String name) {
        return prefix + group + "/" + name;
    }

    private <T> T sendRequest(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException exception) {
            throw new IOException(this + ": " + exception.getMessage(), exception);
        }
    }
}
