package io.fairbuzz.core.primary.delivery;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.WaitProgress;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.stream.PrimaryMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends a room's rulings to its connections: at their commit, or at their release if they are withheld. */
public final class RulingPublisher {
    private final String roomId;
    private final ShardState state;
    private final RulingReplay replay;

    /** Empty unless this instance has seen the commit of the withheld ruling. Its answers count as part of the seats. */
    private final DeliveryCache.Entry<Ranking> withheldRanking;

    /** The connections that were welcomed while the ruling was withheld. They may need its recap. */
    private Set<Attachment> newConnections = new HashSet<>();

    public RulingPublisher(String roomId, ShardState state, RulingReplay replay, DeliveryCache cache) {
        this.roomId = roomId;
        this.state = state;
        this.replay = replay;
        this.withheldRanking =
                cache.createEntry(ranking -> ranking.getSettings().estimateHeapBytes());
    }

    /** Returns the number of the question that is ruled but withheld, or 0. */
    public int findWithheldRuling() {
        return state.findWithheldRuling(roomId);
    }

    /** Returns the fan-out of a ruling that has just been committed, or null if it is withheld. */
    public @Nullable FanOut<?> publishRuling(Ranking ranking, List<Player> members) {
        if (findWithheldRuling() > 0) {
            withheldRanking.putValue(ranking);
            announceEarlyClose(ranking, members);
            return null;
        }
        return createFanOut(ranking.getShared().summary().question(), ranking, members);
    }

    /** Tells the players who could still answer that the room awaits nobody. That reveals nothing of the ranking. */
    private void announceEarlyClose(Ranking ranking, List<Player> members) {
        RulingSummary summary = ranking.getShared().summary();
        if (summary.closeReason() != CloseEvidence.Reason.VOIDED
                && summary.closeReason() != CloseEvidence.Reason.CLOSED_BY_HOST) {
            return;
        }
        int respondedCount = (int) ranking.getResults().stream()
                .filter(result -> result.eligible() && (result.passed() || result.judged() != null))
                .count();
        PrimaryMessage message = new PrimaryMessage.Progress(
                roomId, new WaitProgress(summary.question(), respondedCount, respondedCount, 0));
        members.stream()
                .flatMap(member -> member.getAttachments().stream())
                .map(attachment -> attachment.stream)
                .distinct()
                .forEach(stream -> stream.sendMessage(message));
    }

    /** Returns the fan-out of the ruled {@code question}, whose release has just been committed. */
    public FanOut<?> releaseRuling(int question, List<Player> members) {
        FanOut<?> fanOut = createFanOut(question, withheldRanking.findValue(), members);
        clearWithheldRanking();
        newConnections = new HashSet<>();
        return fanOut;
    }

    public void clearWithheldRanking() {
        withheldRanking.clearValue();
    }

    public void recordWelcome(Attachment attachment) {
        if (findWithheldRuling() > 0) {
            newConnections.add(attachment);
        }
    }

    private FanOut<?> createFanOut(int question, @Nullable Ranking ranking, List<Player> members) {
        Set<Attachment> replayed = newConnections;
        ShowFrames show = ranking == null || ranking.getSettings().getShowLink() == null
                ? null
                : ShowFrames.find(state.getArchive(), roomId, question);
        SharedRuling showRuling =
                show == null ? null : show.createRuling(requireNonNull(ranking).getSettings());
        return new FanOut<PrimaryMessage.RulingRecipient>(
                -question,
                members,
                (player, fanOut) -> {
                    PlayerOutcome outcome = ranking == null ? null : findOutcome(player, ranking, show);
                    player.answerIndex = -1;
                    player.awaitedQuestion = 0;
                    for (Attachment attachment : player.getAttachments()) {
                        if (attachment.welcomed && (ranking == null || replayed.contains(attachment))) {
                            replay.sendReleasedRuling(player, attachment, question);
                        } else if (attachment.welcomed && outcome != null) {
                            fanOut.addRecipient(
                                    attachment.stream, new PrimaryMessage.RulingRecipient(attachment.handle, outcome));
                        }
                    }
                },
                (_, recipients) -> new PrimaryMessage.Ruling(
                        showRuling == null ? requireNonNull(ranking).getShared() : showRuling, recipients));
    }

    private static @Nullable PlayerOutcome findOutcome(Player player, Ranking ranking, @Nullable ShowFrames show) {
        PlayerOutcome outcome =
                player.spectator ? PlayerOutcome.NO_ANSWER : ranking.findOutcome(player.id, player.answerIndex);
        return outcome == null || show == null ? outcome : show.convertOutcome(outcome);
    }
}
