package io.fairbuzz.loadtest.history;

import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.Ruling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What the host sent and read for one question. */
public final class QuestionRecord {
    /**
     * One read of the ruling.
     *
     * @param status the HTTP status, or 0 without a response
     * @param digest the ruling's digest, for status 200
     * @param bodyChecksum the CRC-32C of all pages, or 0 for a read of the first entry only
     */
    public record RulingRead(
            String source, int status, @Nullable String digest, long bodyChecksum) {
        /** Returns whether the server stated that the question has no ruling. */
        public boolean deniesRuling() {
            return status == 202 || status == 404;
        }
    }

    public int round;
    public long scheduledAt;

    /** Whether the host waits for the ruling with a long poll. */
    public boolean polled;

    /** The generator's scheduling delay. */
    public volatile long sendLagUs;

    public volatile long sentAt;

    /** The time at which the host read the 200 or 201. */
    public volatile long openedAt;

    /** The time at which the host first read the ruling during the run, or 0. */
    public volatile long ruledAt;

    /** The last error of opening the question or reading its ruling. */
    public volatile @Nullable String failure;

    /** The whole ruling, read after the last round and the last fault. */
    public volatile @Nullable Ruling ruling;

    /** The {@code unexplained_delay_ms} of a flagged winner's evidence, in microseconds. */
    public volatile @Nullable Long winnerUnexplainedUs;

    /** The outcome after the last judgement and the last answer, if the host read it. */
    public volatile @Nullable Outcome outcome;

    /** From the evidence of a buzzer question, if the host read any; else 0. */
    public long collectionLimitUs;

    /** When the host read the acknowledgement of each disqualification that it sent before the ruling, by player ID. */
    public Map<String, Long> earlyDisqualifications = new HashMap<>();

    /** Each read is a long poll of the opened question, or began after a player or the host had seen the ruling. */
    public List<RulingRead> reads = new CopyOnWriteArrayList<>();

    public boolean lacksPolledRuling() {
        return polled && ruledAt == 0;
    }
}
