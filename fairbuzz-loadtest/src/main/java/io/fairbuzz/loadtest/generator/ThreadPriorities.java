package io.fairbuzz.loadtest.generator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Nice values on Linux, where each thread has its own and a new thread inherits that of its creator. */
public final class ThreadPriorities {
    private ThreadPriorities() {}

    /** Changes the threads of {@code pid} whose name, cut to 15 bytes, matches. Does nothing on other systems. */
    public static void setNiceValue(long pid, int niceValue, Predicate<String> nameFilter)
            throws IOException, InterruptedException {
        Path threadDirectory = Path.of("/proc", String.valueOf(pid), "task");
        if (!Files.isDirectory(threadDirectory)) {
            return;
        }
        List<String> command = new ArrayList<>(List.of("renice", "-n", String.valueOf(niceValue), "-p"));
        try (Stream<Path> threads = Files.list(threadDirectory)) {
            threads.filter(thread -> nameFilter.test(readName(thread)))
                    .forEach(thread -> command.add(String.valueOf(thread.getFileName())));
        }
        // renice fails for a thread that has ended meanwhile, but still changes the others.
        new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    private static String readName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException threadEnded) {
            return "";
        }
    }
}
