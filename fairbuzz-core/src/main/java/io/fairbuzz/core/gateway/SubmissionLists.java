package io.fairbuzz.core.gateway;

import org.jspecify.annotations.Nullable;

/**
 * Operations on one connection's submissions without a reply, oldest first, which {@link Submission#next} links. A list is
 * its {@code first} element, or null if empty, so an answer reads no further object.
 */
final class SubmissionLists {
    /** Exceeds the burst that the rate limit admits. */
    private static final int MAX_SUBMISSION_COUNT = 256;

    private SubmissionLists() {}

    static boolean isFull(@Nullable Submission first) {
        int submissionCount = 0;
        for (Submission pending = first; pending != null; pending = pending.next) {
            submissionCount++;
        }
        return submissionCount == MAX_SUBMISSION_COUNT;
    }

    static @Nullable Submission findById(@Nullable Submission first, int submissionId) {
        Submission pending = first;
        while (pending != null && pending.id != submissionId) {
            pending = pending.next;
        }
        return pending;
    }

    /** Returns the element with the question and answer of {@code submission}. A pass matches none. */
    static @Nullable Submission findEqualAnswer(@Nullable Submission first, Submission submission) {
        for (Submission pending = first; pending != null; pending = pending.next) {
            if (pending.question == submission.question
                    && submission.answer != null
                    && submission.answer.equals(pending.answer)) {
                return pending;
            }
        }
        return null;
    }

    /** Returns the new first element. */
    static Submission appendSubmission(@Nullable Submission first, Submission submission) {
        if (first == null) {
            return submission;
        }
        first.next = appendSubmission(first.next, submission);
        return first;
    }

    /** Returns the new first element. */
    static @Nullable Submission removeById(@Nullable Submission first, int submissionId) {
        if (first == null) {
            return null;
        }
        if (first.id == submissionId) {
            return first.next;
        }
        first.next = removeById(first.next, submissionId);
        return first;
    }
}
