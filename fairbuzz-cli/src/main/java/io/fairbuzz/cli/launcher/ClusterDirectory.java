package io.fairbuzz.cli.launcher;

import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.auth.ClientSecurityConfig;
import io.fairbuzz.server.auth.KeyFile;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.Settings;
import io.fairbuzz.server.transport.CertificateAuthority;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;

/** The configuration file and the generated keys that all nodes of one cluster share. */
public record ClusterDirectory(Path path) {
    public Path getConfigFile() {
        return path.resolve("fairbuzz.properties");
    }

    public Path getKeysDirectory() {
        return path.resolve("keys");
    }

    public boolean isInitialized() {
        return Files.exists(getConfigFile());
    }

    /** Validates {@code settings} unless the seeds are left to the nodes' arguments, stores the keys and writes the configuration file last. */
    public void initializeCluster(Map<String, String> settings, KeyFile clientKeys) throws IOException {
        if (isInitialized()) {
            throw new IllegalArgumentException(getConfigFile() + " already exists; its cluster's keys were kept");
        }
        if (settings.containsKey("cluster.seeds")) {
            ClusterConfig.parse(new Settings(settings, path));
        }
        Files.createDirectories(getKeysDirectory());
        Files.setPosixFilePermissions(getKeysDirectory(), PosixFilePermissions.fromString("rwx------"));
        CertificateAuthority.generate().save(getKeysDirectory());
        clientKeys.write(getKeysDirectory().resolve(ClientSecurityConfig.KEYS_FILE_NAME));
        writeSettings(getConfigFile(), "Shared by all nodes. docs/operations.md describes the keys.", settings);
    }

    public String readApiKey() throws IOException {
        return KeyFile.read(getKeysDirectory().resolve(ClientSecurityConfig.KEYS_FILE_NAME))
                .selectOperatorSecret();
    }

    static void writeSettings(Path file, String comment, Map<String, String> settings) throws IOException {
        Properties properties = new Properties();
        properties.putAll(settings);
        StringWriter text = new StringWriter();
        properties.store(text, null);
        // Drops the date comment, and the optional escape of ':' that makes addresses hard to read.
        String lines = text.toString()
                .lines()
                .skip(1)
                .map(line -> line.replace("\\:", ":") + "\n")
                .collect(Collectors.joining());
        DurableFiles.replaceFile(file, ("# " + comment + "\n" + lines).getBytes(StandardCharsets.UTF_8));
    }
}
