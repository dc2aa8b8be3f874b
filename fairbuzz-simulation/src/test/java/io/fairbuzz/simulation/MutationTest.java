package io.fairbuzz.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the checks can fail: each mutation of the core must violate one, on seeds that {@link SimulationTest} passes. */
@Tag("slow")
class MutationTest {
    enum Mutation {
        REPLY_BEFORE_COMMIT("primary/commit/CommitPipeline.java", "if (isIdle()) {", "if (true) {", "HISTORY|P3_"),
        PUBLISH_BEFORE_COMMIT(
                "primary/room/PrimaryRoom.java",
                "stepTimer.scheduleNoLaterThan(driver.runStep(now));",
                """
    $0 if (driver.getProposedRanking() != null) {
        publisher.publishRuling(driver.getProposedRanking(), roster.listMembers()).runStep(Integer.MAX_VALUE);
    }""",
                "P1_RULING_IS_COMMITTED_BEFORE_SHOWN"),
        ACCEPT_CONFLICTING_RETRY(
                "primary/room/RoundDriver.java", "bound.judgeRetry(message.answer())", "null", "inconsistent_reply"),
        SKIP_RECOVERY_RULE(
                "recovery/RecoveryRule.java",
                "public boolean canSupportCandidate(",
                "$0 LogPosition any) { return true; } boolean applyRule(",
                "P1_"),
        SKIP_RECONNECT_WAIT("wait/WaitPolicy.java", "wait.running = true;", "", "eligible_refused"),
        NEVER_STOP_THE_CLOCK(
                "timing/PathClock.java",
                "public void recordDisturbance(long since, long now) {",
                "$0 if (true) return;",
                "eligible_refused"),
        SKIP_UPPER_BOUND(
                "timing/ReactionBounds.java",
                "return RefusalReason.EXCEEDS_ROUND_TRIP;",
                "",
                "impossible_time_accepted"),
        SKIP_DELAY_LIMIT(
                "timing/ReactionBounds.java",
                "return exceedsMaxLinkDelay ||",
                "return",
                "P3_EXCESSIVE_DELAY_IS_REFUSED"),
        ALWAYS_REPORT_A_DISTURBANCE(
                "primary/room/RoundDriver.java",
                "roster.monitor.evidenceClock.hasStoppedSince",
                "true || $0",
                "P3_DISTURBANCE_HAS_A_CAUSE"),
        REPORT_AN_ENDED_DISTURBANCE(
                "primary/room/RoundDriver.java",
                "hasStoppedSince(round.getAge().openedLatest()",
                "$0 - 6_000_000",
                "P3_DISTURBANCE_HAS_A_CAUSE.* after only \\[Fault"),
        FORGET_LOGGED_READINGS(
                "primary/age/QuestionAges.java",
                "convertReading(LogRecord.MarkClock mark) {",
                "$0 if (true) return null;",
                "P3_ROUND_TRIP_IS_BOUNDED"),
        SKIP_RECAP_FOR_EXCLUDED_PLAYERS("primary/delivery/RulingReplay.java", "|| excluded", "", "no prompt"),
        COUNT_PAUSES_AS_LINK_DELAY(
                "timing/DelayEstimator.java",
                "peakMicros = minMicros;",
                "peakMicros = maxMicros == Long.MAX_VALUE ? minMicros : maxMicros;",
                "P7_"),
        NEVER_FLAG(
                "timing/DelayFlags.java",
                "return unexplainedMicros >",
                "return false && unexplainedMicros >",
                "unflagged_understatement"),
        IGNORE_PROMPT_DELAY(
                "model/AnswerEvidence.java",
                "? maxRoundTripMicros + promptDelayMillis * 1000",
                "? maxRoundTripMicros",
                "wrongly_verified_winner"),
        SKIP_CUTOFF_HOLD(
                "gateway/GatewayRoom.java", "current.cutoffHoldMicros = holdMicros;", "", "P6_CUTOFF_ECHO_IS_FLAGGED"),
        DISQUALIFIED_ANSWER_LOWERS_CUTOFF("round/Round.java", "disqualifiedPlayers.add(playerId);", "", "wrong_cutoff"),
        SKIP_SUCCESSOR_PAST_CUTOFF(
                "log/QualifyingResults.java", "header.evidence().hasCollectionLimit()", "false", "wrong_judgement"),
        SKIP_LATE_WINNER(
                "log/LateWinners.java",
                "return late.evidence().hasPromptDelay();",
                "return false;",
                "wrong_late_winner"),
        ALWAYS_VERIFY(
                "timing/DelayFlags.java",
                "return !judged.mayFollowReveal()",
                "return true || !judged.mayFollowReveal()",
                "wrongly_verified_winner");

        final String file;
        final String original;

        /** {@code $0} stands for {@link #original}. */
        final String replacement;

        final String expectedViolationPattern;

        Mutation(String file, String original, String replacement, String expectedViolationPattern) {
            this.file = file;
            this.original = original;
            this.replacement = replacement;
            this.expectedViolationPattern = expectedViolationPattern;
        }
    }

    /** Each rule of the waiting policy, and the scenario that fails without it. */
    enum WaitMutation {
        NEVER_TIME_OUT_A_PROBE(
                "gateway/LivenessReporter.java",
                "remainingMicros > 0 ? Liveness.SILENT : timeout",
                "Liveness.SILENT",
                WaitScenario.VANISH),
        SHORTEN_THE_PROBE_TIMEOUT(
                "gateway/LivenessReporter.java",
                "getMaxSilenceMicros(settings.maxLinkDelayMicros()",
                "$0 - 500_000",
                WaitScenario.OUTAGE_AT_THE_PROMPT),
        IGNORE_THE_ROUND_TRIP_OF_AN_OUTAGE(
                "gateway/ConnectionProber.java",
                "return outageMicros +",
                "$0 0 *",
                WaitScenario.OUTAGE_OF_A_SLOW_LINK_AT_THE_HEDGE),
        COUNT_THE_HEDGE_DELAY_AGAINST_A_STANDBY(
                "gateway/LivenessReporter.java",
                "measureSilence(prober.clock.getProbedAt()",
                "$0 - (prober.isStandby() ? getHedgeDelayMicros() : 0)",
                WaitScenario.OUTAGE_OF_A_FAST_LINK_AT_THE_HEDGE),
        NEVER_PROMPT_A_STANDBY(
                "primary/room/Hedger.java",
                "subscribeStandby.accept(player, attachment);",
                "",
                WaitScenario.STALLED_MAIN_CONNECTION),
        TIME_OUT_WITHOUT_A_STANDBY(
                "wait/WaitPolicy.java", "|| wait.hasStandby()", "|| true", WaitScenario.STALLED_ONLY_CONNECTION),
        TRUST_AN_ABANDONED_STANDBY(
                "gateway/LivenessReporter.java",
                "unproven = true;",
                "",
                WaitScenario.STALL_BESIDE_AN_ABANDONED_STANDBY),
        TRUST_A_STANDBY_WITHOUT_A_REPLY(
                "gateway/LivenessReporter.java",
                "this.unproven = prober.isStandby();",
                "",
                WaitScenario.HELD_JOIN_BESIDE_A_STANDBY_WITHOUT_A_WELCOME),
        TIME_OUT_BEFORE_THE_CENSUS(
                "timing/SilenceMonitor.java",
                "census.rulesOutAlarm(probedAt, getMainConnectionCount(), now)",
                "true",
                WaitScenario.SMALL_STALL_OF_IDLE_PLAYERS),
        FORGET_AN_ALARM_WHEN_ALONE(
                "timing/SilenceMonitor.java",
                "alarmAt < probedAt &&",
                "",
                WaitScenario.LAST_CONNECTION_OF_A_STALLED_NODE),
        IGNORE_THE_SILENCE_OF_A_CLOSED_PAGE(
                "wait/ShardMonitor.java",
                "connection.liveness != Liveness.RESPONSIVE",
                "false",
                WaitScenario.PAGE_RELOADS_IN_A_LONG_OUTAGE),
        IGNORE_THE_PLAYERS_OF_A_NODE_FAULT(
                "wait/ShardMonitor.java",
                "outageSignAt = Math.max(outageSignAt, lostAt);",
                "",
                WaitScenario.LONG_OUTAGE_AFTER_A_NODE_FAULT),
        NEVER_AWAIT_A_RETURN(
                "primary/room/RoundWait.java",
                "returningPlayers.add(player);",
                "",
                WaitScenario.RETURN_JUST_AFTER_THE_OPENING),
        LET_ANY_ALARM_BLOCK_JOINS(
                "wait/ShardMonitor.java", "&& !replicaWorking", "", WaitScenario.VANISH_BESIDE_A_SLOW_NODE),
        TRUST_A_STANDBY_WITHOUT_A_MAIN_CONNECTION(
                "wait/WaitPolicy.java",
                "!wait.running && isStandbyAlone(wait)",
                "false",
                WaitScenario.STANDBY_STALLS_AFTER_A_RESET),
        SKIP_THE_SILENCE_ALARM(
                "timing/SilenceMonitor.java",
                "partialSince = Math.min(silence.probedAt(), census.findFirstSilence(now - getCensusMicros()));",
                "",
                WaitScenario.TWO_STALLED_PLAYERS),
        RULE_BEFORE_THE_CUTOFF(
                "primary/room/RoundWait.java",
                "wasAwaited && isAwaitedUntilCutoff(player)",
                "false",
                WaitScenario.OUTAGE_INSIDE_THE_WINDOW),
        AWAIT_A_CLOSED_PAGE_AS_IF_LOST(
                "wait/WaitPolicy.java",
                "case UNLOAD, AMBIGUOUS ->",
                "$0 true ? reconnectMicros :",
                WaitScenario.CLOSED_PAGE),
        IGNORE_THE_ROUND_TRIPS_OF_A_RELOAD(
                "wait/WaitPolicy.java",
                "RELOAD_ROUND_TRIP_COUNT = 15",
                "RELOAD_ROUND_TRIP_COUNT = 0",
                WaitScenario.NEW_SESSION_AFTER_A_RELOAD_ON_A_SLOW_LINK),

        IGNORE_THE_STANDBY_AFTER_A_NODE_FAULT(
                "wait/WaitPolicy.java",
                "if (nodeFault && isUnreachable(wait))",
                "if (false)",
                WaitScenario.VANISH_WITH_NODE),
        TRUST_A_SILENT_STANDBY_AFTER_A_RESET(
                "wait/WaitPolicy.java",
                "if (nodeFault && isUnreachable(wait))",
                "if (!closed && isUnreachable(wait))",
                WaitScenario.RESET_BESIDE_A_STALLED_STANDBY_OF_A_LARGE_GATEWAY),
        NEVER_ANNOUNCE_EXTENDED_TIMEOUTS(
                "gateway/TimeoutAnnouncer.java",
                "network.sendPacket(nodeId, shard, timeouts)",
                "{}",
                WaitScenario.KILL_BESIDE_A_STALLED_STANDBY_OF_A_LARGE_GATEWAY),
        SKIP_THE_MASS_RESET("wait/ShardMonitor.java", "member.massReset = true;", "", WaitScenario.MASS_RESET),
        IGNORE_A_MASS_LOSS(
                "wait/MassLoss.java", "&& missingMembers.add(wait)", "&& false", WaitScenario.LONG_STALL_OF_HALF),
        NEVER_END_A_MASS_LOSS(
                "wait/ShardMonitor.java", "massLoss.checkReturns(now);", "", WaitScenario.VANISH_IN_A_MASS_LOSS),
        IGNORE_FURTHER_ALARMS(
                "wait/WaitPolicy.java",
                "Math.max(monitor.joinAlarmAt, monitor.findBlockedTime(wait))",
                "monitor.findBlockedTime(wait)",
                WaitScenario.REPEATED_RESETS),
        IGNORE_BLOCKED_JOINS("wait/ShardMonitor.java", "joinsBlockedAt = now;", "", WaitScenario.BLOCKED_JOINS),
        ONLY_PRESUME_AN_OUTAGE(
                "wait/ShardMonitor.java",
                "boolean outage = trafficMissing",
                "boolean outage = false",
                WaitScenario.LONG_OUTAGE),
        IGNORE_AN_OUTAGE_DURING_A_RELOAD(
                "wait/WaitPolicy.java",
                "|| monitor.lastClientSilentAt >= wait.startedAt",
                "",
                WaitScenario.RELOAD_INTO_AN_OUTAGE),
        SKIP_THE_CONFIRMATION(
                "wait/PathConfirmation.java",
                "remainingMicros + clock.getElapsedMicros(confirmedAt, now) <= 0",
                "remainingMicros <= 0",
                WaitScenario.OUTAGE_AT_THE_END_OF_A_TIMEOUT),
        PRESUME_A_FAULT_WITHOUT_LIMIT(
                "wait/WaitPolicy.java",
                "Math.min(presumedMicros, limitMicros)",
                "presumedMicros",
                WaitScenario.LAST_CLIENT),
        SKIP_THE_BUDGET(
                "primary/room/RoundWait.java", "if (!budgetEnded) {", "if (true) {", WaitScenario.RECONNECT_LOOP);

        final String file;
        final String original;
        final String replacement;
        final WaitScenario scenario;

        WaitMutation(String file, String original, String replacement, WaitScenario scenario) {
            this.file = file;
            this.original = original;
            this.replacement = replacement;
            this.scenario = scenario;
        }
    }

    private record Seeds(String methodName, int count) {}

    @TempDir
    Path classDirectory;

    @ParameterizedTest
    @EnumSource
    void mutationViolatesItsPromise(Mutation mutation) throws IOException, ReflectiveOperationException {
        Pattern expectedViolation = Pattern.compile(mutation.expectedViolationPattern);
        Seeds seeds = switch (mutation) {
            // Few random faults outlast the reconnect budget, or delay a prompt by more than a winner's margin.
            case NEVER_STOP_THE_CLOCK -> new Seeds("runClientOutage", SimulationTest.CLIENT_OUTAGE_SEED_COUNT);
            case IGNORE_PROMPT_DELAY -> new Seeds("runPromptDelays", SimulationTest.PROMPT_DELAY_SEED_COUNT);
            default -> new Seeds("runSeed", SimulationTest.DEFAULT_SEED_COUNT);
        };

        try (URLClassLoader loader =
                MutatedCore.loadMutation(classDirectory, mutation.file, mutation.original, mutation.replacement)) {
            Method runSeed = loader.loadClass(Simulation.class.getName())
                    .getDeclaredMethod(seeds.methodName(), long.class, boolean.class);
            runSeed.setAccessible(true);
            long seed = 0;
            while (seed < seeds.count()
                    && !expectedViolation
                            .matcher(runSeed.invoke(null, seed, false).toString())
                            .find()) {
                seed++;
            }
            assertThat(seed)
                    .as("the first seed that violates %s", expectedViolation)
                    .isLessThan(seeds.count());
            System.out.println(mutation + " fails at seed " + seed);
        }
    }

    @ParameterizedTest
    @EnumSource
    void waitMutationFailsItsScenario(WaitMutation mutation) throws IOException, ReflectiveOperationException {
        List<String> results = new ArrayList<>();
        try (URLClassLoader loader =
                MutatedCore.loadMutation(classDirectory, mutation.file, mutation.original, mutation.replacement)) {
            Method runScenario = loader.loadClass(WaitSimulation.class.getName())
                    .getDeclaredMethod("runScenario", String.class, long.class, boolean.class);
            runScenario.setAccessible(true);
            for (long seed = 0; seed < SimulationTest.WAIT_SEED_COUNT; seed++) {
                results.add(runScenario
                        .invoke(null, mutation.scenario.name(), seed, false)
                        .toString());
            }
        }

        assertThat(results).anyMatch(result -> result.contains(Check.WAIT_FOLLOWS_THE_TABLE.name()));
    }
}
