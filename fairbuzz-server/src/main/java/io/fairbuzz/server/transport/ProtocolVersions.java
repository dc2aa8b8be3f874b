package io.fairbuzz.server.transport;

import io.fairbuzz.core.codec.NodeProtocol;
import java.util.OptionalInt;

/**
 * An inclusive range of protocol versions. A version covers all that one node reads from another: messages, log records
 * and snapshots. A release also supports its predecessor's {@code max}, so that nodes can be upgraded one at a time.
 */
public record ProtocolVersions(int min, int max) {
    /** Release 0.N.0 introduced version N. */
    public static final ProtocolVersions SUPPORTED =
            new ProtocolVersions(NodeProtocol.VERSION_4, NodeProtocol.VERSION_6);

    /** Returns the highest version in both ranges. */
    OptionalInt negotiateVersion(ProtocolVersions other) {
        int version = Math.min(max, other.max);
        return version >= Math.max(min, other.min) ? OptionalInt.of(version) : OptionalInt.empty();
    }

    @Override
    public String toString() {
        return min == max ? "protocol version " + max : "protocol versions " + min + " to " + max;
    }
}
