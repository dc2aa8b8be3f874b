package io.fairbuzz.cli.fairness;

import io.fairbuzz.protocol.host.HostLimits;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One way to close a question.
 *
 * @param minAllowanceMillis the room's {@code min_allowance_ms}, which only {@link Rule#FAIRBUZZ} uses
 */
record Policy(String name, Rule rule, int minAllowanceMillis) {
    static final long MAX_LINK_DELAY_MICROS = HostLimits.DEFAULT_MAX_LINK_DELAY_MS * 1000L;

    /** The policies that the plot labels. */
    static final List<Policy> MAIN_POLICIES = List.of(
            ofRule("Arrival order", Rule.FIRST_ARRIVAL),
            ofRule("300 ms after the first buzz", Rule.TRAILING_WINDOW),
            ofRule("Fixed: median RTT", Rule.MEDIAN_RTT),
            ofRule("Fixed: worst RTT", Rule.WORST_RTT),
            ofRule("Fairbuzz", Rule.FAIRBUZZ),
            ofRule("Oracle", Rule.ORACLE));

    static final List<Policy> VARIANTS = IntStream.of(0, 500, 1200, 3000)
            .mapToObj(millis -> new Policy("Fairbuzz, min_allowance_ms=" + millis, Rule.FAIRBUZZ, millis))
            .toList();

    enum Rule {
        /** The first answer to arrive wins, and closes the question. */
        FIRST_ARRIVAL,
        /** Closes 300 ms after the first answer arrives. */
        TRAILING_WINDOW,
        /** Closes after the window plus the median of the players' latest round trips. */
        MEDIAN_RTT,
        /** Closes after the window plus the longest round trip seen in the room, at most the cap. */
        WORST_RTT,
        /** Closes when the last response that is delayed by at most the cap arrives. */
        ORACLE,
        /** The decision of the server's own gateway and primary. */
        FAIRBUZZ
    }

    static Policy ofRule(String name, Rule rule) {
        return new Policy(name, rule, HostLimits.DEFAULT_MIN_ALLOWANCE_MS);
    }
}
