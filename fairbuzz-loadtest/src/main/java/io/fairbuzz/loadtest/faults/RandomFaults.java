package io.fairbuzz.loadtest.faults;

import io.fairbuzz.loadtest.faults.Fault.Action;
import io.fairbuzz.loadtest.faults.Fault.Target;
import io.fairbuzz.loadtest.faults.Fault.Trigger;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded random fault schedules. */
public final class RandomFaults {
    /** A stall of a few players looks like their departure, so it is not drawn. Not every workload has regions. */
    private static final Action[] ACTIONS = EnumSet.complementOf(EnumSet.of(Action.STALL_PLAYERS, Action.KILL_REGION))
            .toArray(Action[]::new);

    private RandomFaults() {}

    /**
     * Draws one fault for each round. A quarter follow the first ruling, and the others fall between 100 ms before the
     * question and 900 ms after it. Each lasts at most half of {@code roundIntervalMs}.
     */
    public static List<Fault> generate(long seed, int rounds, long roundIntervalMs) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Fault> faults = new ArrayList<>();
        for (int round = 1; round <= rounds; round++) {
            Action action = drawElement(random, ACTIONS);
            Target target = drawElement(random, Target.values());
            // Squaring favors durations near the election timeout, where an election races with the recovery.
            long durationMs = Math.round(Math.pow(random.nextDouble(0.1, 1), 2) * (double) roundIntervalMs / 2);
            double share = action.isProxyFault() && random.nextBoolean() ? random.nextInt(1, 10) / 10.0 : 1;
            faults.add(
                    random.nextInt(4) == 0
                            ? new Fault(
                                    round,
                                    random.nextLong(5),
                                    action,
                                    target,
                                    durationMs,
                                    Trigger.FIRST_RANKING,
                                    share,
                                    true)
                            : new Fault(
                                    round, random.nextLong(-100, 900), action, target, durationMs, null, share, true));
        }
        return List.copyOf(faults);
    }

    private static <T> T drawElement(SplittableRandom random, T[] elements) {
        return elements[random.nextInt(elements.length)];
    }
}
