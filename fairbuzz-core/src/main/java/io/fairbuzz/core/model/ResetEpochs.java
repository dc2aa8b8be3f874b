package io.fairbuzz.core.model;

/**
 * Each recovery that may lose committed entries advances its group's term by one epoch, so the term alone tells any replica
 * of it. The versions of the cluster map follow the epochs of the control group.
 */
public final class ResetEpochs {
    /** Exceeds the number of elections, and of map changes, in the life of a cluster. */
    public static final long LENGTH = 1_000_000_000;

    private ResetEpochs() {}

    /** Returns 0 before the first such recovery. */
    public static long getEpoch(long termOrMapVersion) {
        return termOrMapVersion / LENGTH;
    }
}
