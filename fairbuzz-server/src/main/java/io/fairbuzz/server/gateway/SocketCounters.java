package io.fairbuzz.server.gateway;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Counts the reads and writes of joined players' sockets. Each is a system call, and usually a packet. Thread-safe. */
final class SocketCounters {
    /** The frame that caused a write. Other queued frames share that write. */
    enum Cause {
        PROMPT,
        RECEIPT,
        PROGRESS,
        RULING,
        PING,
        OTHER
    }

    private final Map<Cause, Counter> writeCounters = new EnumMap<>(Cause.class);
    private final Counter readCounter;
    private final Counter missingTimestampCounter;

    SocketCounters(MeterRegistry registry) {
        for (Cause cause : Cause.values()) {
            writeCounters.put(
                    cause,
                    Counter.builder("fairbuzz.gateway.socket.writes")
                            .description("Writes to players' sockets, by the frame that caused them")
                            .tag("type", cause.name().toLowerCase(Locale.ROOT))
                            .register(registry));
        }
        readCounter = Counter.builder("fairbuzz.gateway.socket.reads")
                .description("Reads from joined players' sockets")
                .register(registry);
        missingTimestampCounter = Counter.builder("fairbuzz.gateway.missing.timestamps")
                .description("Reads from joined players' sockets for which the kernel reported no arrival time")
                .register(registry);
    }

    void countWrite(Cause cause) {
        requireNonNull(writeCounters.get(cause)).increment();
    }

    void countReads(int readCount) {
        readCounter.increment(readCount);
    }

    void countMissingTimestamp() {
        missingTimestampCounter.increment();
    }
}
