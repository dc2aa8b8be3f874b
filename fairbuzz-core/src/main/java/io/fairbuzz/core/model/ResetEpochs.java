package io.fairbuzz.core.model;

import java.util.random.RandomGenerator;

/**
 * Each recovery that may lose committed entries advances its group's term to a later epoch, so the term alone tells any replica
 * of it. The versions of the cluster map follow the epochs of the control group.
 */
public final class ResetEpochs {
    /** Exceeds twice the number of elections, and of map changes, in the life of a cluster. */
    public static final long LENGTH = 1_000_000_000;

    /** Keeps the map's version exact in a JSON parser that uses doubles. */
    private static final long MAX_EPOCH = (1L << 53) / LENGTH;

    private static final long MIN_STEP_COUNT = 1 << 16;

    private ResetEpochs() {}

    /**
     * The step is random, because two recoveries from copies of one log cannot know of each other, and need different epochs. It lies in the
     * lowest eighth of the unused epochs. The random offset in the epoch lets a replica tell two resets apart even if their steps are equal.
     */
    public static long createResetTerm(long maxTerm, RandomGenerator random) {
        long epoch = getEpoch(maxTerm);
        long stepCount = Math.max(MIN_STEP_COUNT, (MAX_EPOCH - epoch) / 8);
        return (epoch + random.nextLong(1, stepCount + 1)) * LENGTH + random.nextLong(LENGTH / 2);
    }

    /** Returns 0 before the first such recovery. */
    public static long getEpoch(long termOrMapVersion) {
        return termOrMapVersion / LENGTH;
    }
}
