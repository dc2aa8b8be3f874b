package floor;

import java.util.ArrayList;

final class Question {
    /** Phases. OPENING and CLOSING last until the log commits the corresponding record. */
    static final int OPENING = 0, OPEN = 1, CLOSING = 2, RULED = 3;
    /** Values of {@code states}. */
    static final byte NOT_ELIGIBLE = 0, UNDECIDED = 1, PASSED = 2, ANSWERED = 3;

    /** A request that waits for a commit: the PUT in phase OPENING, otherwise a long poll for the ruling. */
    record WaitingRequest(Connection connection, int offset, int limit) {}

    record DeferredRefusal(Connection connection, int reason) {}

    final Room room;
    final int number;
    int phase;
    long openedAtUs, windowUs, minReactionUs;
    byte[] prompt, correctChoices, promptFrame, summary, rulingPrefix;
    int seatCount, awaitedCount, rankedCount;
    /** These arrays are indexed by seat. A value of 0 in {@code refusals}, {@code ranks} or {@code choiceIds} is absent. */
    byte[] states, refusals;

    boolean[] isAwaited, isAnswerCommitted;
    int[] ranks, choiceIds, deferredReplyCounts;
    long[] reactionsUs;
    /** Seat indexes in rank order. */
    int[] ranking;
    /** Distinct raw JSON choices; the ID of a choice is its index plus 1. */
    final ArrayList<byte[]> choices = new ArrayList<>();

    final ArrayList<WaitingRequest> openRequests = new ArrayList<>(), longPolls = new ArrayList<>();
    final ArrayList<DeferredRefusal> deferredRefusals = new ArrayList<>();

    Question(Room room, int number) {
        this.room = room;
        this.number = number;
    }

    void allocateAnswers() {
        seatCount = room.seatCount;
        states = new byte[seatCount];
        refusals = new byte[seatCount];
        isAwaited = new boolean[seatCount];
        isAnswerCommitted = new boolean[seatCount];
        ranks = new int[seatCount];
        choiceIds = new int[seatCount];
        deferredReplyCounts = new int[seatCount];
        reactionsUs = new long[seatCount];
        ranking = new int[seatCount];
    }

    boolean isEligible(int seatIndex) {
        return seatIndex < seatCount && states[seatIndex] != NOT_ELIGIBLE;
    }
}
