package io.fairbuzz.core.primary.room;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.AwaitedPlayers;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.WaitProgress;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.round.Round;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.wait.TimeoutCause;
import io.fairbuzz.core.wait.WaitPolicy;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The players whom one question awaits. Two limits apply on top of the {@link WaitPolicy}'s timeouts: a player who has been
 * awaited stays so until the cutoff, and none is awaited beyond the budget, which a fault of their gateway starts again.
 */
final class RoundWait {
    /** Counts from the cutoff, because an earlier count would reveal a buzz. */
    private static final long PROGRESS_DELAY_MICROS = 500_000;

    // The interval is a third of the time since the cutoff, within these limits. Each progress is a write to every
    // member.
    private static final long MIN_PROGRESS_INTERVAL_MICROS = 1_000_000;
    private static final long MAX_PROGRESS_INTERVAL_MICROS = 5_000_000;

    private final Round round;
    private final int question;
    private final Roster roster;
    private final ReplicaEnvironment environment;
    private final ServiceClock clock;
    private final Runnable onNobodyAwaited;
    private final long startedAt;
    /** The players who are awaited only until the cutoff, or whose budget has a timer. */
    private final Set<Player> limitedPlayers = new LinkedHashSet<>();

    private final MissingPlayers missingPlayers;

    /** The undecided players who are not awaited, but for whose return the question stays open at its start. */
    private final Set<Player> returningPlayers = new HashSet<>();

    private int awaitedCount;
    private long cutoffMicros;
    /** Whether the budget of a player without any fault is used up. */
    private boolean budgetEnded;

    private long nextProgressAt = Long.MIN_VALUE;

    RoundWait(
            Round round,
            Roster roster,
            CommitPipeline pipeline,
            ReplicaEnvironment environment,
            ServiceClock clock,
            Runnable onNobodyAwaited) {
        this.round = round;
        this.question = round.getCommitted().getNumber();
        this.roster = roster;
        this.environment = environment;
        this.clock = clock;
        this.onNobodyAwaited = onNobodyAwaited;
        this.missingPlayers = new MissingPlayers(roster.roomId, round.getDecided(), pipeline, environment);
        this.startedAt = clock.readClock();
        this.cutoffMicros = round.getDecided().getCollectionLimitMicros();
        updateWindowEnd();
    }

    /** Call after each change of the question's age. */
    void updateWindowEnd() {
        roster.windowEndsAt = round.getAge().openedLatest() + cutoffMicros;
    }

    boolean isAnybodyAwaited() {
        return awaitedCount > 0
                || (!returningPlayers.isEmpty() && clock.readClock() < getReturnEndTime())
                || (missingPlayers.hasUnconfirmedPlayer() && !canRuleUnconfirmed());
    }

    /** Counts the players who are still awaited too. */
    int countMissingPlayers() {
        return awaitedCount + missingPlayers.getPlayerIds().size();
    }

    /** Counts the missing players who are away or have lost their seats. */
    int countAbsentPlayers() {
        return (int) missingPlayers.getPlayerIds().stream()
                .map(roster::findPlayer)
                .filter(player -> player == null || player.away)
                .count();
    }

    void refreshPlayer(Player player) {
        boolean wasAwaited = player.awaitedQuestion == question;
        boolean undecided = !player.removed && round.getDecided().isUndecided(player.id);
        boolean awaited = undecided
                && !player.away
                && (roster.policy.isAwaited(player.wait, question)
                        ? isWithinBudget(player)
                        : wasAwaited && isAwaitedUntilCutoff(player));
        if (undecided && !awaited && (wasAwaited || !player.away)) {
            TimeoutCause cause = !player.away && roster.policy.isAwaited(player.wait, question)
                    ? TimeoutCause.BUDGET
                    : roster.policy.findTimeoutCause(player.wait);
            if (missingPlayers.addPlayer(player.id, player.wait.takeCutShort()) && wasAwaited) {
                environment.observeTimeout(cause);
            }
        } else if (awaited
                || (!undecided && !(player.removed && round.getDecided().isUndecided(player.id)))) {
            missingPlayers.removePlayer(player.id);
        }
        if (undecided && !awaited && roster.policy.mayReturn(player.wait, startedAt)) {
            returningPlayers.add(player);
        } else if (!returningPlayers.isEmpty() && returningPlayers.remove(player) && !awaited) {
            onNobodyAwaited.run();
        }
        if (awaited != wasAwaited) {
            player.awaitedQuestion = awaited ? question : 0;
            awaitedCount += awaited ? 1 : -1;
            if (awaitedCount == 0) {
                onNobodyAwaited.run();
            }
        }
    }

    /** Applies a fallen cutoff and the end of the budget, and sends a due progress. Returns the time of the next check. */
    long checkLimits(long now) {
        long previousEndsAt = roster.windowEndsAt;
        cutoffMicros = round.getDecided().getCollectionLimitMicros();
        updateWindowEnd();
        if (roster.windowEndsAt != previousEndsAt) {
            List.copyOf(limitedPlayers).forEach(player -> roster.refreshPresence(player, now));
        }
        long delayMicros = budgetEnded
                ? 0
                : roster.policy.checkShortestBudget(roster.policy.getBudgetMicros(cutoffMicros), startedAt, now);
        if (delayMicros == 0 && !budgetEnded) {
            budgetEnded = true;
            roster.listMembers().stream().filter(member -> !member.spectator).forEach(this::refreshPlayer);
        }
        long budgetCheckAt =
                budgetEnded ? Timeouts.NEVER : now + Math.max(delayMicros, WaitPolicy.MIN_CHECK_INTERVAL_MICROS);
        long returnCheckAt =
                returningPlayers.isEmpty() || now >= getReturnEndTime() ? Timeouts.NEVER : getReturnEndTime();
        return Math.min(Math.min(budgetCheckAt, returnCheckAt), sendDueProgress(now));
    }

    /** Requires that no player is awaited, or that the wall-time limit is reached. */
    CloseEvidence.Reason findCloseReason() {
        if (round.getDecided().getUndecidedCount() == 0) {
            return CloseEvidence.Reason.ALL_RESPONDED;
        }
        if (awaitedCount > 0 || missingPlayers.hasUnconfirmedPlayer()) {
            return canRuleUnconfirmed() && mayAwaitedPlayersHaveGone()
                    ? CloseEvidence.Reason.UNCONFIRMED
                    : CloseEvidence.Reason.TIME_LIMIT;
        }
        return countAbsentPlayers() == missingPlayers.getPlayerIds().size()
                ? CloseEvidence.Reason.PLAYERS_AWAY
                : CloseEvidence.Reason.DEADLINE;
    }

    AwaitedPlayers listAwaitedPlayers(long now) {
        long maxPresumedMicros = roster.getMaxPresumedMicros();
        // An outage stops every timeout.
        long minRemainingMicros = roster.monitor.isInOutage()
                ? requireNonNull(roster.wallTimeLimit).getRemainingMicros()
                : 0;
        return AwaitedPlayers.selectLongest(streamAwaitedPlayers()
                .map(player -> new AwaitedPlayers.Entry(
                        player.id,
                        Math.max(
                                minRemainingMicros,
                                roster.policy.estimateRemainingMicros(
                                        player.wait, roster.windowEndsAt, maxPresumedMicros, now))))
                .toList());
    }

    /** Before protocol version 5, only the wall-time limit can report that answers may be missing. */
    private boolean canRuleUnconfirmed() {
        return environment.getProtocolVersion() >= NodeProtocol.VERSION_5;
    }

    private boolean mayAwaitedPlayersHaveGone() {
        return awaitedCount == 0
                || streamAwaitedPlayers().allMatch(player -> roster.policy.mayHaveDeparted(player.wait));
    }

    private Stream<Player> streamAwaitedPlayers() {
        return roster.listMembers().stream().filter(player -> player.awaitedQuestion == question);
    }

    private long getReturnEndTime() {
        return round.getAge().openedLatest() + roster.policy.getReturnMicros();
    }

    private boolean isAwaitedUntilCutoff(Player player) {
        boolean open = clock.readClock() < roster.windowEndsAt;
        if (open) {
            limitedPlayers.add(player);
            player.wait.timer.scheduleNoLaterThan(roster.windowEndsAt);
        }
        return open;
    }

    private boolean isWithinBudget(Player player) {
        if (!budgetEnded) {
            return true;
        }
        long now = clock.readClock();
        long delayMicros = roster.policy.checkBudget(
                player.wait,
                roster.policy.getBudgetMicros(cutoffMicros),
                Math.max(startedAt, player.findLastGatewayFault()),
                roster.getMaxPresumedMicros(),
                now);
        if (delayMicros > 0) {
            limitedPlayers.add(player);
            player.wait.timer.scheduleNoLaterThan(now + Math.max(delayMicros, WaitPolicy.MIN_CHECK_INTERVAL_MICROS));
        }
        return delayMicros > 0;
    }

    private boolean hasResponded(Player player) {
        Participant participant = player.spectator ? null : round.getDecided().findParticipant(player.id);
        return participant != null && participant.eligible() && !participant.isUndecided();
    }

    /** Returns when the next one is due. */
    private long sendDueProgress(long now) {
        long dueAt = Math.max(nextProgressAt, roster.windowEndsAt + PROGRESS_DELAY_MICROS);
        if (now < dueAt) {
            return dueAt;
        }
        nextProgressAt = now
                + Math.clamp(
                        (now - roster.windowEndsAt) / 3, MIN_PROGRESS_INTERVAL_MICROS, MAX_PROGRESS_INTERVAL_MICROS);
        if (awaitedCount > 0 && environment.getProtocolVersion() >= NodeProtocol.VERSION_5) {
            int respondedCount = (int)
                    roster.listMembers().stream().filter(this::hasResponded).count();
            PrimaryMessage message = new PrimaryMessage.Progress(
                    roster.roomId,
                    new WaitProgress(
                            question,
                            respondedCount,
                            respondedCount + awaitedCount,
                            listAwaitedPlayers(now).getRemainingMicros()));
            roster.getStreams().forEach(stream -> stream.sendMessage(message));
        }
        return nextProgressAt;
    }
}
