package io.fairbuzz.cli.cluster;

import io.fairbuzz.protocol.host.KeyList;
import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.KeyFile;
import io.fairbuzz.server.auth.Scope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Edits the API keys of a key file, and lists and revokes those of a running cluster. */
@Command(name = "keys", description = "Adds, lists, revokes and removes API keys.")
public final class KeysCommand {
    private static final int EXIT_UNCONFIRMED = 3;
    private static final String FILE_DESCRIPTION = "The client-keys.json to change. Copy it to every node afterward.";

    @Command(name = "add", description = "Adds a key to a key file, and prints its secret.")
    void addKey(
            @Parameters(paramLabel = "KEY_ID", description = "The key's name in the audit trail.") String keyId,
            @Option(names = "--keys-file", required = true, paramLabel = "FILE", description = FILE_DESCRIPTION)
                    Path file,
            @Option(
                            names = "--scopes",
                            required = true,
                            split = ",",
                            paramLabel = "SCOPE",
                            description = "Any of metrics, read, host, judge and operate.")
                    List<Scope> scopes,
            @Option(
                            names = "--namespace",
                            paramLabel = "NAME",
                            description = "Limits the key to the rooms and shows that keys of this namespace create.")
                    @Nullable
                    String namespace)
            throws IOException {
        ApiKey key = new ApiKey(keyId, KeyFile.generateKey(), scopes, namespace);
        KeyFile.read(file).addApiKey(key).write(file.toRealPath());
        System.out.println(key.secret());
    }

    @Command(name = "remove", description = "Removes a key from a key file.")
    void removeKey(
            @Parameters(paramLabel = "KEY_ID", description = "As `keys list` prints it.") String keyId,
            @Option(names = "--keys-file", required = true, paramLabel = "FILE", description = FILE_DESCRIPTION)
                    Path file)
            throws IOException {
        KeyFile.read(file).removeApiKey(keyId).write(file.toRealPath());
        System.out.println("Removed " + keyId + " from " + file);
    }

    @Command(name = "list", description = "Lists the keys of a running cluster, without their secrets.")
    void listKeys(@Mixin ClusterAccess access) throws IOException {
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("KEY", "SCOPES", "NAMESPACE", "STATE"));
        try (AdminClient client = new AdminClient(access.resolveOptions())) {
            for (KeyList.Key key : client.listKeys().keys()) {
                rows.add(List.of(
                        key.keyId(),
                        String.join(",", key.scopes()),
                        Objects.requireNonNullElse(key.namespace(), "-"),
                        key.revoked() ? "revoked" : "valid"));
            }
        }
        System.out.print(StatusText.formatTable(rows));
    }

    @Command(
            name = "revoke",
            description = "Revokes a key on every node, permanently. Exits with 3 if a node has not confirmed that.")
    int revokeKey(
            @Parameters(paramLabel = "KEY_ID", description = "As `keys list` prints it.") String keyId,
            @Mixin ClusterAccess access)
            throws IOException {
        try (AdminClient client = new AdminClient(access.resolveOptions())) {
            List<String> unconfirmedNodes = client.revokeKey(keyId).unconfirmedNodes();
            System.out.println(
                    unconfirmedNodes.isEmpty()
                            ? "Every node refuses " + keyId + ". Also remove it from the key file."
                            : "Revoked " + keyId
                                    + ", but these nodes may accept it until they reach the control group: "
                                    + String.join(" ", unconfirmedNodes) + ". Remove it from their key file.");
            return unconfirmedNodes.isEmpty() ? 0 : EXIT_UNCONFIRMED;
        }
    }
}
