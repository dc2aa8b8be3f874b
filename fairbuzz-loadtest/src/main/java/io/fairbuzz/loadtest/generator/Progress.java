package io.fairbuzz.loadtest.generator;

import java.util.concurrent.atomic.LongAdder;

/** The running totals of one worker. Thread-safe. */
record Progress(LongAdder joinCount, LongAdder answerCount, LongAdder rulingCount) {
    Progress() {
        this(new LongAdder(), new LongAdder(), new LongAdder());
    }

    Totals getTotals() {
        return new Totals(joinCount.sum(), answerCount.sum(), rulingCount.sum());
    }

    record Totals(long joinCount, long answerCount, long rulingCount) {
        static final Totals ZERO = new Totals(0, 0, 0);

        Totals addTotals(Totals other) {
            return new Totals(
                    joinCount + other.joinCount, answerCount + other.answerCount, rulingCount + other.rulingCount);
        }

        @Override
        public String toString() {
            return joinCount + " players joined, " + answerCount + " answers sent, " + rulingCount
                    + " rulings received";
        }
    }
}
