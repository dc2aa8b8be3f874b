package io.fairbuzz.loadtest.history;

import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.show.ChoiceCount;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one player sent and received for one question. Where a frame has copies, the times are those of the first. */
public final class RoundRecord {
    /** The value of {@link #reply} for an accepted answer. */
    public static final String RECEIPT = "receipt";

    public int round;

    public long promptReadAt;

    /** Whether a {@code recap} frame brought the prompt. */
    public boolean recapRead;

    public long promptDelayUs;
    public long displayedAt;
    public long elapsedUs;
    public boolean promptIneligible;

    /** The time of the answer or the pass, on the player's side of the link. */
    public long inputAt;

    public boolean answered;
    public long trueReactionUs;
    public long reportedUs;
    public @Nullable String choice;

    /** Replaces the player's honesty for this round, unless it is null. */
    public @Nullable Honesty honesty;

    /** The times in later, different answers. */
    public List<Long> conflictingUs = List.of();

    /** Whether the player also sent an answer with a wrong stamp. */
    public boolean forgedStamp;

    /** Whether the player sent a pass as well as an answer. */
    public boolean alsoPassed;

    public boolean passedFirst;

    /** Whether the host read evidence of a late answer in which no control pong disproves its time. */
    public boolean lateAnswerPlausible;

    /** Whether a new session of the player, which knows nothing of the old one, began after the question was sent. */
    public boolean newSession;

    /** Whether the session that answered ended before it had a reply. */
    public boolean replyAbandoned;

    /** From the server writing the prompt to the answer arriving, if that is known and nothing disturbed it; else 0. */
    public long exactRoundTripUs;

    /** The time at which the answer or the pass was written to a socket. */
    public long writtenAt;

    public long uplinkDelayUs;

    /** The generator's scheduling delay for the {@code displayed} frame. */
    public long displayedLagUs;

    /** The generator's scheduling delay for the answer or the pass, accumulated since the prompt's arrival. */
    public long writeLagUs;

    /** An upper bound on how long before {@link #promptReadAt} the prompt arrived. */
    public long promptReadLagUs;

    /** An upper bound on how long before {@link #rulingReadAt} the ruling arrived. */
    public long rulingReadLagUs;

    public @Nullable Long lowestCutoffUs;

    public long replyReadAt;

    /** {@link #RECEIPT} or the reason of a refusal. */
    public @Nullable String reply;

    /** The time in the receipt. */
    public long acceptedUs;

    /** Two replies differed. */
    public boolean replyInconsistent;

    public long rulingReadAt;
    public long rulingDeliveredAt;
    public long rulingDelayUs;

    /** See {@link #computeFingerprint}. */
    public long rulingFingerprint;

    public @Nullable String status;
    public @Nullable String statusReason;
    public int rank;
    public long rankedUs;

    /** The rank in a visible room of a show, or 0. */
    public int roomRank;

    /** Of the ruling's {@code show} field, or 0. */
    public long showFingerprint;

    /** Two copies of the ruling differed. */
    public boolean rulingInconsistent;

    /** The {@code outcome} frames. */
    public List<ServerMessage.JudgedOutcome> outcomes = List.of();

    /** Returns a hash of the part of a ruling frame that is equal for all players. */
    public static long computeFingerprint(
            String digest, @Nullable String winner, int rankedCount, List<ServerMessage.TopEntry> top) {
        long hash = mixHash(mixHash(digest.hashCode(), Objects.hashCode(winner)), rankedCount);
        for (ServerMessage.TopEntry entry : top) {
            hash = mixHash(mixHash(mixHash(hash, entry.rank()), entry.playerId().hashCode()), entry.reactionMicros());
        }
        return hash;
    }

    /** Returns 0 for null. */
    public static long computeFingerprint(ServerMessage.@Nullable ShowSummary show) {
        if (show == null) {
            return 0;
        }
        long hash = mixHash(show.showId().hashCode(), show.question());
        hash = mixHash(hash, Objects.requireNonNullElse(show.correctCount(), -1));
        for (ChoiceCount listed : show.choiceCounts()) {
            hash = mixHash(mixHash(hash, listed.choice().hashCode()), listed.count());
        }
        return mixHash(hash, Objects.requireNonNullElse(show.roomRankedCount(), -1));
    }

    public void recordCutoff(long cutoffUs) {
        if (lowestCutoffUs == null || cutoffUs < lowestCutoffUs) {
            lowestCutoffUs = cutoffUs;
        }
    }

    public void recordReceipt(long reactionUs, long readAt) {
        replyInconsistent |= hasReceipt() && reactionUs != acceptedUs;
        acceptedUs = reactionUs;
        recordReply(RECEIPT, readAt);
    }

    /** Ignores the refusal of a forged or a conflicting answer, which does not bind. */
    public void recordReply(String outcome, long readAt) {
        if ((forgedStamp && outcome.equals("invalid_stamp"))
                || (!conflictingUs.isEmpty() && outcome.equals("conflicting_retry"))) {
            return;
        }
        if (reply == null) {
            reply = outcome;
            replyReadAt = readAt;
        }
        replyInconsistent |= !outcome.equals(reply);
    }

    public void recordRuling(ServerMessage.Ruling ruling, long readAt, long delayUs) {
        long fingerprint = computeFingerprint(ruling.digest(), ruling.winner(), ruling.rankedCount(), ruling.top());
        int ownRank = Objects.requireNonNullElse(ruling.you().rank(), 0);
        long ownReactionUs = Objects.requireNonNullElse(ruling.you().reactionMicros(), 0L);
        int ownRoomRank = Objects.requireNonNullElse(ruling.you().roomRank(), 0);
        long ownShowFingerprint = computeFingerprint(ruling.show());
        if (status == null) {
            roomRank = ownRoomRank;
            showFingerprint = ownShowFingerprint;
            rulingReadAt = readAt;
            rulingDelayUs = delayUs;
            rulingFingerprint = fingerprint;
            status = ruling.you().status().intern();
            statusReason = ruling.you().reason();
            rank = ownRank;
            rankedUs = ownReactionUs;
        }
        rulingInconsistent |= fingerprint != rulingFingerprint
                || !ruling.you().status().equals(status)
                || !Objects.equals(ruling.you().reason(), statusReason)
                || ownRank != rank
                || ownRoomRank != roomRank
                || ownShowFingerprint != showFingerprint
                || ownReactionUs != rankedUs;
    }

    public boolean hasReceipt() {
        return RECEIPT.equals(reply);
    }

    public boolean hasRefusal() {
        return reply != null && !hasReceipt();
    }

    private static long mixHash(long hash, long value) {
        return hash * 0x9E3779B97F4A7C15L + value;
    }
}
