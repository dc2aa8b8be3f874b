package io.fairbuzz.core.model;

import java.util.random.RandomGenerator;

/**
 * Each recovery that may lose committed entries advances its group's term to a later epoch, so the term alone tells any replica
 * of it. The versions of the cluster map follow the epochs of the control group.
 */
public final class ResetEpochs {
    /** Exceeds the number of elections, and of map changes, in the life of a cluster. */
    public static final long LENGTH = 1_000_000_000;

    private static final int MAX_STEP = 1 << 16;

    private ResetEpochs() {}

    /** The step is random, because two recoveries from copies of one log cannot know of each other, and need different epochs. */
    public static long createResetTerm(long maxTerm, RandomGenerator random) {
        return maxTerm + random.nextLong(1, MAX_STEP + 1) * LENGTH;
    }

    /** Returns 0 before the first such recovery. */
    public static long getEpoch(long termOrMapVersion) {
        return termOrMapVersion / LENGTH;
    }
}
