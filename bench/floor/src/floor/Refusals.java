package floor;

import static floor.Bytes.encodeText;

/** The codes of the reasons for a refusal, which index {@link #REASONS}. 0 means accepted. */
final class Refusals {
    static final byte EXCEEDS_ROUND_TRIP = 1,
            WINDOW_EXPIRED = 2,
            FALSE_START = 3,
            NOT_ELIGIBLE_REASON = 4,
            INVALID_STAMP = 5,
            CONFLICTING_RETRY = 6,
            ALREADY_PASSED = 7,
            LATE = 8;
    static final byte[][] REASONS = {
        null,
        encodeText("exceeds_round_trip"),
        encodeText("window_expired"),
        encodeText("false_start"),
        encodeText("not_eligible"),
        encodeText("invalid_stamp"),
        encodeText("conflicting_retry"),
        encodeText("already_passed"),
        encodeText("late")
    };

    private Refusals() {}
}
