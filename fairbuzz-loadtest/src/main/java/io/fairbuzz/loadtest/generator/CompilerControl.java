package io.fairbuzz.loadtest.generator;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.ObjectName;

/** Keeps the JIT compiler of a worker out of the rounds. See journal/decisions/generator-sockets.md. */
final class CompilerControl {
    private static final int MAX_WAIT_SECONDS = 15;
    private static final long IDLE_MILLIS_PER_SECOND = 50;

    private CompilerControl() {}

    /** On a busy machine the compiler's queue outlasts the warm-up, and the joins. */
    static void waitUntilIdle() throws InterruptedException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        for (int second = 0; second < MAX_WAIT_SECONDS; second++) {
            long previousMillis = compiler.getTotalCompilationTime();
            Thread.sleep(1000);
            if (compiler.getTotalCompilationTime() - previousMillis < IDLE_MILLIS_PER_SECOND) {
                return;
            }
        }
    }

    /** Keeps the code that C2 has compiled, and leaves all further compilation to C1. */
    static void suspendOptimization() throws IOException {
        Path file = Files.createTempFile("fairbuzz-directives", ".json");
        try {
            Files.writeString(file, "[{match: \"*.*\", c2: {Exclude: true}}]");
            runDiagnosticCommand("compilerDirectivesAdd", file.toString());
        } finally {
            Files.delete(file);
        }
    }

    static void resumeOptimization() throws IOException {
        runDiagnosticCommand("compilerDirectivesClear");
    }

    private static void runDiagnosticCommand(String name, String... arguments) throws IOException {
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            name,
                            arguments.length == 0 ? null : new Object[] {arguments},
                            arguments.length == 0 ? null : new String[] {String[].class.getName()});
        } catch (JMException exception) {
            throw new IOException("the diagnostic command " + name + " failed", exception);
        }
    }
}
