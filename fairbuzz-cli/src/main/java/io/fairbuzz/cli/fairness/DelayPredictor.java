package io.fairbuzz.cli.fairness;

import io.fairbuzz.core.timing.DelayEstimator;
import java.util.Arrays;

/** The delay estimators that the comparison runs: the server's own, and its alternatives. Times are microseconds. */
interface DelayPredictor {
    long MARGIN_MICROS = 50_000;

    void addSample(long now, long rttMicros);

    long predictDelayMicros(long now);

    record Production(DelayEstimator estimator) implements DelayPredictor {
        Production() {
            this(new DelayEstimator());
        }

        @Override
        public void addSample(long now, long rttMicros) {
            estimator.addSample(now, rttMicros, rttMicros);
        }

        @Override
        public long predictDelayMicros(long now) {
            return estimator.predictDelayMicros(now);
        }
    }

    /** Predicts 0, so that every player gets the policy's minimum allowance. */
    final class None implements DelayPredictor {
        @Override
        public void addSample(long now, long rttMicros) {}

        @Override
        public long predictDelayMicros(long now) {
            return 0;
        }
    }

    /** 1.5 times an exponentially decaying maximum. */
    final class DecayingPeak implements DelayPredictor {
        private static final double HALF_LIFE_MICROS = 30_000_000;

        private long peakMicros;
        private long peakAt = Long.MIN_VALUE / 2;

        @Override
        public void addSample(long now, long rttMicros) {
            peakMicros = Math.max(rttMicros, getPeakMicros(now));
            peakAt = now;
        }

        @Override
        public long predictDelayMicros(long now) {
            return getPeakMicros(now) * 3 / 2 + MARGIN_MICROS;
        }

        private long getPeakMicros(long now) {
            return (long) (peakMicros * Math.pow(0.5, (now - peakAt) / HALF_LIFE_MICROS));
        }
    }

    /** TCP's retransmission timeout (RFC 6298): the smoothed mean plus four mean deviations. */
    final class MeanAndDeviation implements DelayPredictor {
        private long meanMicros;
        private long deviationMicros;

        @Override
        public void addSample(long now, long rttMicros) {
            boolean firstSample = meanMicros == 0;
            deviationMicros =
                    firstSample ? rttMicros / 2 : (3 * deviationMicros + Math.abs(meanMicros - rttMicros)) / 4;
            meanMicros = firstSample ? rttMicros : (7 * meanMicros + rttMicros) / 8;
        }

        @Override
        public long predictDelayMicros(long now) {
            return meanMicros + 4 * deviationMicros + MARGIN_MICROS;
        }
    }

    /** 1.5 times the 99th percentile of a logarithmic histogram that forgets 1% with each sample. */
    final class QuantileHistogram implements DelayPredictor {
        private static final double BUCKET_RATIO = 1.2;
        private static final double RETENTION = 0.99;
        private static final double TAIL_SHARE = 0.01;

        /** Bucket i ends at {@code BUCKET_RATIO^i} ms. */
        private final double[] weights = new double[48];

        @Override
        public void addSample(long now, long rttMicros) {
            Arrays.setAll(weights, index -> weights[index] * RETENTION);
            long bucket = (long) Math.ceil(Math.log(rttMicros / 1000.0) / Math.log(BUCKET_RATIO));
            weights[Math.clamp(bucket, 0, weights.length - 1)]++;
        }

        @Override
        public long predictDelayMicros(long now) {
            double tailWeight = TAIL_SHARE * Arrays.stream(weights).sum();
            int bucket = weights.length - 1;
            while (bucket > 0 && weights[bucket] <= tailWeight) {
                tailWeight -= weights[bucket--];
            }
            return (long) (1500 * Math.pow(BUCKET_RATIO, bucket)) + MARGIN_MICROS;
        }
    }

    /**
     * Classifies each sample as normal or handoff. Predicts the longest handoff if the link is in one or enters one
     * after at least 0.5% of its normal samples, and the normal delay otherwise.
     */
    final class TwoState implements DelayPredictor {
        private static final int MAX_SAMPLES_PER_HANDOFF = 200;

        private final DelayPredictor normalDelay = new MeanAndDeviation();
        private long minRttMicros = Long.MAX_VALUE;
        private long handoffMicros;
        private long normalSampleCount;
        private long handoffCount;
        private boolean inHandoff;

        @Override
        public void addSample(long now, long rttMicros) {
            minRttMicros = Math.min(minRttMicros, rttMicros);
            boolean wasInHandoff = inHandoff;
            inHandoff = rttMicros > 3 * minRttMicros + 2 * MARGIN_MICROS;
            if (inHandoff) {
                handoffCount += wasInHandoff ? 0 : 1;
                handoffMicros = Math.max(handoffMicros, rttMicros);
            } else {
                normalSampleCount++;
                normalDelay.addSample(now, rttMicros);
            }
        }

        @Override
        public long predictDelayMicros(long now) {
            return inHandoff || handoffCount * MAX_SAMPLES_PER_HANDOFF > normalSampleCount
                    ? handoffMicros * 3 / 2 + MARGIN_MICROS
                    : normalDelay.predictDelayMicros(now);
        }
    }
}
