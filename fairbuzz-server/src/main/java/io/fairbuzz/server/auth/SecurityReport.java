package io.fairbuzz.server.auth;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What a node tells other nodes about its key and TLS files.
 *
 * @param keyFingerprints by field of the {@link KeyFile}, a hash of the keys in use that ignores their order
 * @param problems sentences for the operator, which quote no secret
 */
public record SecurityReport(Map<String, String> keyFingerprints, List<String> problems) {
    static final String STAMP_KEY_FIELD = "stamp_key";

    public boolean hasEqualStampKey(SecurityReport other) {
        return Objects.equals(keyFingerprints.get(STAMP_KEY_FIELD), other.keyFingerprints.get(STAMP_KEY_FIELD));
    }
}
