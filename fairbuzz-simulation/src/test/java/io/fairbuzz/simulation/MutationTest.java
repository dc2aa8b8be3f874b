package io.fairbuzz.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the checks can fail: each mutation of the core must violate one, on seeds that {@link SimulationTest} passes. */
@Tag("slow")
class MutationTest {
    private static final Path CORE_DIRECTORY = Path.of("../fairbuzz-core/src/main/java/io/fairbuzz/core");
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    enum Mutation {
        REPLY_BEFORE_COMMIT("primary/CommitPipeline.java", "if (isIdle()) {", "if (true) {", "HISTORY|P3_"),
        PUBLISH_BEFORE_COMMIT(
                "primary/PrimaryRoom.java",
                "stepTimer.scheduleNoLaterThan(driver.runStep(now));",
                """
    $0 if (driver.getProposedRanking() != null) {
        closedQuestions.publishRuling(driver.getProposedRanking(), roster.listMembers()).runStep(Integer.MAX_VALUE);
    }""",
                "P1_RULING_IS_COMMITTED_BEFORE_SHOWN"),
        ACCEPT_CONFLICTING_RETRY(
                "primary/RoundDriver.java", "bound.judgeRetry(message.answer())", "null", "inconsistent_reply"),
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
                "return delayedWithoutDoubt ||",
                "return",
                "P3_EXCESSIVE_DELAY_IS_REFUSED"),
        ALWAYS_REPORT_A_DISTURBANCE(
                "primary/RoundDriver.java",
                "return roster.monitor.evidenceClock",
                "return true || roster.monitor.evidenceClock",
                "P3_DISTURBANCE_HAS_A_CAUSE"),
        REPORT_AN_ENDED_DISTURBANCE(
                "primary/RoundDriver.java",
                "hasStoppedSince(round.getAge().openedLatest()",
                "$0 - 6_000_000",
                "P3_DISTURBANCE_HAS_A_CAUSE.* after only \\[Fault"),
        FORGET_LOGGED_READINGS(
                "primary/QuestionAges.java",
                "convertReading(LogRecord.MarkClock mark) {",
                "$0 if (true) return null;",
                "P3_ROUND_TRIP_IS_BOUNDED"),
        SKIP_RECAP_FOR_EXCLUDED_PLAYERS("primary/RulingReplay.java", "|| excluded", "", "no prompt"),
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
                "return roundTripMicros !=",
                "return true || roundTripMicros !=",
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

    private record Seeds(String methodName, int count) {}

    @TempDir
    Path classDirectory;

    @ParameterizedTest
    @EnumSource
    void mutationViolatesItsPromise(Mutation mutation) throws IOException, ReflectiveOperationException {
        compileMutation(mutation);
        Pattern expectedViolation = Pattern.compile(mutation.expectedViolationPattern);
        Seeds seeds = switch (mutation) {
            // Few random faults outlast the reconnect budget, or delay a prompt by more than a winner's margin.
            case NEVER_STOP_THE_CLOCK -> new Seeds("runClientOutage", SimulationTest.CLIENT_OUTAGE_SEED_COUNT);
            case IGNORE_PROMPT_DELAY -> new Seeds("runPromptDelays", SimulationTest.PROMPT_DELAY_SEED_COUNT);
            default -> new Seeds("runSeed", SimulationTest.DEFAULT_SEED_COUNT);
        };

        try (URLClassLoader loader = createClassLoader()) {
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

    private void compileMutation(Mutation mutation) throws IOException {
        Path sourceFile = CORE_DIRECTORY.resolve(mutation.file);
        String source = Files.readString(sourceFile);
        assertThat(source).containsOnlyOnce(mutation.original);
        Path mutatedFile = Files.writeString(
                classDirectory.resolve(sourceFile.getFileName()),
                source.replace(mutation.original, mutation.replacement.replace("$0", mutation.original)));
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        null,
                        null,
                        "-proc:none",
                        "-cp",
                        CLASS_PATH,
                        "-d",
                        classDirectory.toString(),
                        mutatedFile.toString());
        assertThat(exitCode).as("the exit code of javac").isZero();
    }

    /** Returns a loader of all classes in which the mutated ones take precedence. */
    private URLClassLoader createClassLoader() throws IOException {
        List<URL> urls = new ArrayList<>(List.of(classDirectory.toUri().toURL()));
        for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}
