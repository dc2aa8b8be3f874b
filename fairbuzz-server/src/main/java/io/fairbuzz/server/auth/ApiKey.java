package io.fairbuzz.server.auth;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.RoomIds;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One API key of a {@link KeyFile}. An error message quotes no value, because a secret may be in the wrong field.
 *
 * @param id the public name, in the audit trail and for a revocation
 * @param namespace restricts the key to the rooms and shows that keys of this namespace have created; null for all
 */
public record ApiKey(
        String id,
        String secret,
        List<Scope> scopes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String namespace) {
    /** Shorter than any secret, so that none can be published as an ID. */
    private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,30}");

    private static final int DERIVED_ID_DIGIT_COUNT = 12;

    public ApiKey {
        if (id == null || !ID_PATTERN.matcher(id).matches()) {
            throw new IllegalArgumentException(
                    "each id in keys must be 1 to 31 letters, digits and ._@-, and start with a letter or digit");
        }
        KeyFile.validateKey("the secret of key id=" + id, secret);
        if (scopes == null
                || scopes.isEmpty()
                || scopes.stream().anyMatch(scope -> scope == null || scope == Scope.PUBLIC)) {
            throw new IllegalArgumentException(
                    "the scopes of key id=" + id + " must list one or more of metrics, read, host, judge and operate");
        }
        scopes = scopes.stream().distinct().sorted().toList();
        if (namespace != null && !RoomIds.isValidNamespace(namespace)) {
            throw new IllegalArgumentException("the namespace of key id=" + id
                    + " must be 1 to 32 lowercase letters, digits and _-, and start with a letter or digit");
        }
        if (namespace != null && (scopes.contains(Scope.METRICS) || scopes.contains(Scope.OPERATE))) {
            throw new IllegalArgumentException(
                    "key id=" + id
                            + " has a namespace, and so cannot have the scope metrics or operate, which cover the whole cluster");
        }
    }

    /** Returns the key for a plain secret of {@code api_keys} or {@code read_only_api_keys}. */
    static ApiKey fromSecret(String secret, List<Scope> scopes) {
        return new ApiKey("key-" + hashSecret(secret).substring(0, DERIVED_ID_DIGIT_COUNT), secret, scopes, null);
    }

    /** Changing this changes derived IDs, and undoes stored revocations. */
    public static String hashSecret(String secret) {
        return HexFormat.of().formatHex(Sha256.hashText(secret));
    }

    public boolean hasScope(Scope required) {
        return required == Scope.PUBLIC || scopes.stream().anyMatch(scope -> scope.includes(required));
    }

    @JsonIgnore
    public boolean isReadOnly() {
        return scopes.stream().noneMatch(Scope::isWrite);
    }

    /** {@code roomId} may also be a show's ID, or any text. */
    public boolean coversRoom(String roomId) {
        return namespace == null || namespace.equals(RoomIds.parseNamespace(roomId));
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return "ApiKey[id=" + id + ", scopes=" + scopes + ", namespace=" + namespace + "]";
    }
}
