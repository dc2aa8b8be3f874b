package io.fairbuzz.server.replication;

import java.io.IOException;

/** An action that may fail with an I/O error. */
@FunctionalInterface
interface IoAction {
    void run() throws IOException;
}
