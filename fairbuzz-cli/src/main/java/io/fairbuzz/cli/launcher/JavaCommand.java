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

/** Command lines that run this program in another JVM, from any working directory. */
public final class JavaCommand {
    /** The first JDK whose default collector is G1 on every machine; see node-jvm.options. */
    private static final int DEFAULT_G1_JAVA_VERSION = 27;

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
        return readNodeJvmOptions(
                Runtime.version().feature(), System.getenv().getOrDefault("FAIRBUZZ_NODE_JAVA_OPTIONS", ""));
    }

    static List<String> readNodeJvmOptions(int javaVersion, String extraOptions) throws IOException {
        List<String> lines = new ArrayList<>();
        try (InputStream input = Objects.requireNonNull(Main.class.getResourceAsStream("/node-jvm.options"))) {
            new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().forEach(lines::add);
        }
        if (javaVersion < DEFAULT_G1_JAVA_VERSION) {
            lines.add("-XX:+AlwaysActAsServerClassMachine");
        }
        lines.addAll(List.of(extraOptions.split("\\s+")));
        return lines.stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .toList();
    }
}
