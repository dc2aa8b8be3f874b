package io.fairbuzz.loadtest.generator;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The JIT compiler's threads of this process, on Linux. */
final class CompilerThreads {
    private CompilerThreads() {}

    /** Keeps compilations from preempting pinned event loops. Compiler threads that start later inherit the priority. */
    static void lowerPriority() throws IOException {
        List<String> command = new ArrayList<>(List.of("renice", "-n", "19", "-p"));
        try (DirectoryStream<Path> threads =
                Files.newDirectoryStream(Path.of("/proc/self/task"), CompilerThreads::isCompilerThread)) {
            threads.forEach(thread -> command.add(String.valueOf(thread.getFileName())));
        }
        // renice fails for a thread that has ended meanwhile, but still handles the others.
        new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .onExit()
                .join();
    }

    private static boolean isCompilerThread(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).contains(" CompilerThre");
        } catch (IOException threadEnded) {
            return false;
        }
    }
}
