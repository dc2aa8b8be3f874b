package io.fairbuzz.server.transport;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.Locale;

/** Counts the frames sent to other nodes, by {@link MessageType}. Most are a packet each. Thread-safe. */
final class SentFrameCounters {
    private static final int CODE_COUNT = 256;

    private final Counter[] countersByCode = new Counter[CODE_COUNT];
    private final Counter responseCounter;
    private final Counter connectionCounter;

    SentFrameCounters(MeterRegistry registry) {
        responseCounter = registerCounter("response", registry);
        connectionCounter = registerCounter("connection", registry);
        Arrays.fill(countersByCode, connectionCounter);
        for (MessageType type : MessageType.values()) {
            countersByCode[type.getCode()] = registerCounter(type.name().toLowerCase(Locale.ROOT), registry);
        }
    }

    void countFrame(Frame frame) {
        Counter counter = switch (frame.kind()) {
            case Frame.MESSAGE, Frame.REQUEST -> countersByCode[frame.code()];
            case Frame.RESPONSE, Frame.FAILURE, Frame.REJECTION -> responseCounter;
            default -> connectionCounter;
        };
        counter.increment();
    }

    private static Counter registerCounter(String type, MeterRegistry registry) {
        return Counter.builder("fairbuzz.transport.sent.frames")
                .description("Frames sent to other nodes; type=connection counts handshakes and keepalives")
                .tag("type", type)
                .register(registry);
    }
}
