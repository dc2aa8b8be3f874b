package io.fairbuzz.loadtest.check;

/** The kinds of broken promise. The report names them in lower case. */
public enum Violation {
    /** Two deliveries or reads of one ruling differ. */
    CHANGED_RULING,
    /** A ruling that somebody had seen was later absent, or a confirmed question never got one. */
    LOST_RULING,
    /** No node returned or denied the ruling after the run, so its question is unchecked. */
    UNREADABLE_RULING,
    /** The order, the ranks, the winner or the correctness of a choice contradict the rules. */
    WRONG_ORDER,
    /** The cutoff does not follow from the ranking, or a player was told a lower one. */
    WRONG_CUTOFF,
    /** An answer got no reply. */
    SILENT_DROP,
    ADDED_AFTER_REFUSAL,
    RECEIPT_NOT_HONORED,
    COUNTED_TWICE,
    IMPOSSIBLE_TIME_ACCEPTED,
    /** An answer was accepted that is outside the question's limits, or that the player did not send. */
    INVALID_ANSWER_ACCEPTED,
    /** The reason of a refusal contradicts what the player did. */
    FALSE_REFUSAL_REASON,
    /** An understated time that the server promises to refuse or flag was ranked without a flag. */
    UNFLAGGED_UNDERSTATEMENT,
    /** The winner is verified despite the wall-time limit, or over 50 ms slower than the runner-up, counted from the room's first prompt. */
    WRONGLY_VERIFIED_WINNER,
    /** Copies of one answer got different replies. */
    INCONSISTENT_REPLY,
    /** A question did not open, or a welcome, a prompt or a ruling did not reach a player. */
    MISSING_DELIVERY,
    /** An acknowledged judgement is missing or repeated in an outcome or the feed, or its winner is wrong. */
    WRONG_JUDGEMENT,
    /** An outcome omits an honest late answer that would have won, or reports one that would not. */
    WRONG_LATE_WINNER,
    /** A deleted room is still readable, or the feed does not report its deletion exactly once. */
    INCOMPLETE_DELETION,
    /** A correct client got an error frame, lost its session, or was treated as not seated. */
    PROTOCOL_ERROR,
    /** A rank in a show, or in one of its rooms, differs from that of a full sort of the players' accepted answers. */
    WRONG_SHOW_RANK,
    /** A show's ranking lacks all accepted answers of a room. */
    OMITTED_ROOM,
    /** A show's digest or counts do not follow from its ranking, or a frame has other counts. */
    INCONSISTENT_SHOW_RULING,
    /** A show's question was created twice, or opened twice in a room. */
    REPEATED_OPENING,
    /** A player got a show's prompt before its time, or learned of its result before the release. */
    EARLY_REVEAL,
    /** An elimination admitted or excluded the wrong player. */
    WRONG_ADMISSION
}
