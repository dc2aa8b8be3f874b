package io.fairbuzz.core.gateway;

import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one stream's submissions without a reply hold its prompts. A hold ends once the submissions that
 * preceded it have their replies, because slow commits or a distant primary delay every reply without any backlog.
 */
final class ReplyBacklog {
    /** A submission that is older no longer counts, so that a lost reply cannot hold back prompts for ever. */
    private static final long MAX_REPLY_DELAY_MICROS = 5_000_000;

    /** In order of arrival. A submission with a reply is removed when it is first. */
    private final Queue<Submission> submissions = new ArrayDeque<>();

    private long holdStartedAt = Timeouts.NEVER;
    /** The ages of submissions count from here at the earliest, which gives prompts time between two holds. */
    private long holdEndedAt = Long.MIN_VALUE;

    void addSubmission(Submission submission) {
        findOldestSubmission(submission.arrivedLatest);
        submissions.add(submission);
    }

    /** Returns whether a queued prompt must wait at the clock reading {@code now}, and starts or ends the hold. */
    boolean updateHold(long now) {
        Submission oldest = findOldestSubmission(now);
        if (oldest != null && now - Math.max(oldest.arrivedLatest, holdEndedAt) > Gateway.MAX_WORK_AGE_MICROS) {
            holdStartedAt = Math.min(holdStartedAt, now);
            if (oldest.arrivedLatest <= holdStartedAt) {
                return true;
            }
            holdEndedAt = now;
        }
        holdStartedAt = Timeouts.NEVER;
        return false;
    }

    private @Nullable Submission findOldestSubmission(long now) {
        for (Submission oldest = submissions.peek(); oldest != null; oldest = submissions.peek()) {
            if (oldest.isBacklog() && now - oldest.arrivedLatest < MAX_REPLY_DELAY_MICROS) {
                return oldest;
            }
            submissions.remove();
        }
        return null;
    }
}
