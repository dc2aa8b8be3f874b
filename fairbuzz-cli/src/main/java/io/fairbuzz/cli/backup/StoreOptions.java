package io.fairbuzz.cli.backup;

import java.net.URI;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;

/** The options that reach the {@link ObjectStore} of a continuous backup. */
final class StoreOptions {
    private static final Pattern S3_LOCATION = Pattern.compile("s3://([^/]+)/*(.*?)/*");
    private static final Pattern URL_START = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/");

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            defaultValue = "${env:AWS_ENDPOINT_URL}",
            description =
                    "For an s3:// archive: the store's URL (default: AWS_ENDPOINT_URL). The credentials are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
    private @Nullable String endpointText;

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            defaultValue = "${env:AWS_REGION:-us-east-1}",
            description = "For an s3:// archive: the bucket's region (default: AWS_REGION, or us-east-1).")
    private String region;

    ObjectStore openStore(String location) {
        Matcher s3 = S3_LOCATION.matcher(location);
        if (!s3.matches()) {
            if (location.isBlank() || URL_START.matcher(location).lookingAt()) {
                throw new IllegalArgumentException(
                        "an archive is a directory or s3://BUCKET/PREFIX, but got \"" + location + "\"");
            }
            return new DirectoryStore(Path.of(location));
        }
        // The value of a secret often ends with a newline. The library strips the credentials.
        URI endpoint = URI.create(endpointText == null ? "" : endpointText.strip());
        if (!Set.of("http", "https").contains(String.valueOf(endpoint.getScheme()))
                || endpoint.getAuthority() == null) {
            throw new IllegalArgumentException(
                    location + " needs --s3-endpoint with the store's http:// or https:// URL");
        }
        AwsCredentialsProvider credentials = EnvironmentVariableCredentialsProvider.create();
        try {
            credentials.resolveCredentials();
        } catch (SdkException exception) {
            throw new IllegalArgumentException(
                    location + " needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
                    exception);
        }
        return new S3Store(
                endpoint, region.strip(), credentials, s3.group(1), s3.group(2).isEmpty() ? "" : s3.group(2) + "/");
    }
}
