package io.fairbuzz.loadtest.faults;

import java.io.IOException;

/** The POSIX signals that {@link ProcessHandle} cannot send. */
enum Signal {
    STOP,
    CONT;

    /** Sends this signal to {@code process}. Does nothing if the process has exited. */
    void sendTo(ProcessHandle process) throws IOException, InterruptedException {
        if (!process.isAlive()) {
            return;
        }
        int exitCode = new ProcessBuilder("sh", "-c", "kill -" + name() + " " + process.pid())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
        if (exitCode != 0 && process.isAlive()) {
            throw new IOException("kill -" + name() + " " + process.pid() + " exited with code " + exitCode);
        }
    }
}
