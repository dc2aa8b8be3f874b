package io.fairbuzz.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LogOutputTest {
    @Test
    void stalledReaderBlocksNoWriterAndTheLossIsReported() throws Exception {
        CompletableFuture<Void> readerResumed = new CompletableFuture<>();
        ByteArrayOutputStream written = new ByteArrayOutputStream() {
            @Override
            public void flush() {
                readerResumed.join();
            }
        };
        LogOutput output = new LogOutput(new PrintStream(written, false, StandardCharsets.UTF_8));
        PrintStream log = new PrintStream(output, true, StandardCharsets.UTF_8);
        try {
            CompletableFuture.runAsync(() -> {
                        log.println("first");
                        for (int count = 0; count < 4; count++) {
                            log.println("x".repeat(LogOutput.MAX_BACKLOG_BYTES));
                        }
                    })
                    .get(20, TimeUnit.SECONDS);
        } finally {
            readerResumed.complete(null);
        }

        assertThat(output.waitUntilWritten(20_000)).isTrue();
        assertThat(written.toString(StandardCharsets.UTF_8).replace("x", ""))
                .startsWith("first")
                .contains("Dropped");
    }
}
