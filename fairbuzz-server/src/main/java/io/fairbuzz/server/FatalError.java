package io.fairbuzz.server;

import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Stops the process after a disk failure or a broken invariant, so that partly applied state is never served. */
public final class FatalError {
    public static final int EXIT_CODE = 70;

    private FatalError() {}

    /** Logs {@code message} and halts without running shutdown hooks, which could write the broken state. */
    public static void halt(String message, @Nullable Throwable cause) {
        try {
            LoggerFactory.getLogger(FatalError.class).error("FATAL, stopping this node: {}", message, cause);
            LogOutput.flushBeforeExit();
        } finally {
            Runtime.getRuntime().halt(EXIT_CODE);
        }
    }
}
