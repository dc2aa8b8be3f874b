package io.fairbuzz.server.transport;

import java.security.cert.CertificateException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Explains failed handshakes, for all of which the TLS library has one message. */
public final class TlsFailures {
    private TlsFailures() {}

    /** Returns why the peer's certificate was refused, or null if {@code failure} has another cause. */
    public static @Nullable String findCertificateProblem(Throwable failure) {
        String problem = null;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (problem != null || cause instanceof CertificateException) {
                problem = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
            }
        }
        return problem != null && problem.contains("non-LDH")
                ? "the JDK verifies no host name with an underscore, so use an alias or an IP address"
                : problem;
    }
}
