package io.fairbuzz.cli.launcher;

import io.fairbuzz.cli.Main;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Command lines that run this program in another JVM, from any working directory. */
public final class JavaCommand {
    private JavaCommand() {}

    /** An empty {@code cpus} sets no affinity. {@code taskset} executes the JVM in place, so the PID is the JVM's. */
    public static List<String> buildCommand(List<Integer> cpus, List<String> jvmOptions, List<String> arguments) {
        List<String> command = new ArrayList<>();
        if (!cpus.isEmpty()) {
            command.addAll(
                    List.of("taskset", "-c", cpus.stream().map(String::valueOf).collect(Collectors.joining(","))));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of("-cp", classPath, Main.class.getName()));
        command.addAll(arguments);
        return List.copyOf(command);
    }

    /** Returns where bin/fairbuzz looks for the nodes' class archive. The file need not exist. */
    static Optional<Path> findClassArchivePath() {
        return Optional.ofNullable(System.getProperty("fairbuzz.classArchive")).map(Path::of);
    }

    /** Returns the options in node-jvm.options, followed by those in FAIRBUZZ_NODE_JAVA_OPTIONS. */
    public static List<String> readNodeJvmOptions() throws IOException {
        try (InputStream input = Objects.requireNonNull(Main.class.getResourceAsStream("/node-jvm.options"))) {
            return Stream.concat(
                            new String(input.readAllBytes(), StandardCharsets.UTF_8).lines(),
                            Arrays.stream(System.getenv()
                                    .getOrDefault("FAIRBUZZ_NODE_JAVA_OPTIONS", "")
                                    .split("\\s+")))
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        }
    }
}
