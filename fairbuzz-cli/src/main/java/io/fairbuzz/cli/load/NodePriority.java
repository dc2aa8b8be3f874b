package io.fairbuzz.cli.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lets the workers run ahead of the nodes on CPUs that both saturate. A late node only delays rulings, but a late worker
 * looks like a slow link, and the server rightly refuses its answers.
 */
final class NodePriority {
    static final int NICE_VALUE = 10;

    private NodePriority() {}

    /** Does nothing except on Linux, where each thread has its own nice value and new threads inherit it. */
    static void lowerPriority(long pid) throws IOException, InterruptedException {
        Path threadDirectory = Path.of("/proc", String.valueOf(pid), "task");
        if (!Files.isDirectory(threadDirectory)) {
            return;
        }
        List<String> command = new ArrayList<>(List.of("renice", "-n", String.valueOf(NICE_VALUE), "-p"));
        try (Stream<Path> threads = Files.list(threadDirectory)) {
            threads.forEach(thread -> command.add(String.valueOf(thread.getFileName())));
        }
        // The exit code is 1 if a listed thread has ended meanwhile; the others are still changed.
        new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .waitFor();
    }
}
