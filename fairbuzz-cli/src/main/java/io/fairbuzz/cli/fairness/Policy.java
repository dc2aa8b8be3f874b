package io.fairbuzz.cli.fairness;

import java.util.List;
import java.util.function.Supplier;

/**
 * One way to close a question.
 *
 * @param minAllowanceMicros the floor of the prediction, for the rules that close on evidence
 */
record Policy(
        String name, Rule rule, Supplier<DelayPredictor> predictor, long minAllowanceMicros, long probeIntervalMicros) {
    static final long MAX_LINK_DELAY_MICROS = 3_000_000;

    private static final long MIN_ALLOWANCE_MICROS = 1_200_000;
    private static final long PROBE_INTERVAL_MICROS = 2_000_000;

    /** The policies that the plot labels. */
    static final List<Policy> MAIN_POLICIES = List.of(
            ofRule("Arrival order", Rule.FIRST_ARRIVAL),
            ofRule("300 ms after the first buzz", Rule.TRAILING_WINDOW),
            ofRule("Fixed: median RTT", Rule.MEDIAN_RTT),
            ofRule("Fixed: worst RTT", Rule.WORST_RTT),
            ofRule("Fairbuzz", Rule.EVIDENCE),
            ofRule("Oracle", Rule.ORACLE));

    /** Each differs from Fairbuzz only as its name says. Those of {@link #ofPredictor} also lack the jitter rule. */
    static final List<Policy> VARIANTS = List.of(
            ofPredictor("No estimator, always 1,200 ms", DelayPredictor.None::new, 1200),
            ofPredictor("No estimator, always 3,000 ms", DelayPredictor.None::new, 3000),
            ofPredictor("Mean + 4 deviations", DelayPredictor.MeanAndDeviation::new, 1200),
            ofPredictor("1.5 x decaying peak", DelayPredictor.DecayingPeak::new, 1200),
            ofPredictor("Quantile histogram", DelayPredictor.QuantileHistogram::new, 1200),
            ofPredictor("Two-state model", DelayPredictor.TwoState::new, 1200),
            ofPredictor("Peak with a spike term", DelayPredictor.Production::new, 1200),
            ofPredictor("No floor: mean + 4 deviations", DelayPredictor.MeanAndDeviation::new, 0),
            ofPredictor("No floor: 1.5 x decaying peak", DelayPredictor.DecayingPeak::new, 0),
            ofPredictor("No floor: quantile histogram", DelayPredictor.QuantileHistogram::new, 0),
            ofPredictor("No floor: two-state model", DelayPredictor.TwoState::new, 0),
            ofPredictor("No floor", DelayPredictor.Production::new, 0),
            ofPredictor("Floor of 500 ms", DelayPredictor.Production::new, 500),
            ofPredictor("Floor of 1,000 ms", DelayPredictor.Production::new, 1000),
            ofRule("No window for a silent player", Rule.SKIP_WINDOW_IF_SILENT),
            ofRule("No floor for a fast link", Rule.NO_FLOOR_IF_FAST),
            ofRule("3,000 ms for a responsive player", Rule.CAP_IF_RESPONSIVE),
            ofProbeInterval(250),
            ofProbeInterval(1000),
            ofProbeInterval(5000),
            ofProbeInterval(20_000));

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
        /** Closes when each player has responded, is away, or is past the window plus their allowance. */
        EVIDENCE,
        /** {@link #EVIDENCE}, but a player with no frame since the prompt gets the allowance without the window. */
        SKIP_WINDOW_IF_SILENT,
        /** {@link #EVIDENCE}, but a player whose round trips were all below 40 ms gets the bare prediction. */
        NO_FLOOR_IF_FAST,
        /** {@link #EVIDENCE}, but a player with any frame since the prompt gets the cap. */
        CAP_IF_RESPONSIVE,
        /** {@link #EVIDENCE}, but an unstable link is treated like any other. */
        PREDICTION_ONLY
    }

    static Policy ofRule(String name, Rule rule) {
        return new Policy(name, rule, DelayPredictor.Production::new, MIN_ALLOWANCE_MICROS, PROBE_INTERVAL_MICROS);
    }

    static Policy ofPredictor(String name, Supplier<DelayPredictor> predictor, long minAllowanceMillis) {
        return new Policy(name, Rule.PREDICTION_ONLY, predictor, minAllowanceMillis * 1000, PROBE_INTERVAL_MICROS);
    }

    private static Policy ofProbeInterval(long intervalMillis) {
        return new Policy(
                "Probe every " + intervalMillis / 1000.0 + " s",
                Rule.EVIDENCE,
                DelayPredictor.Production::new,
                MIN_ALLOWANCE_MICROS,
                intervalMillis * 1000);
    }
}
