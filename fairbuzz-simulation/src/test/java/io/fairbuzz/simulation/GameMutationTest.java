package io.fairbuzz.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each mutation of the core must violate a check. Every change of the core gives the seeds other runs, so a rare violation needs many. */
@Tag("slow")
class GameMutationTest {
    private static final int MAX_SEED_COUNT = 400;

    enum Mutation {
        PUBLISH_A_WITHHELD_RULING(
                Game.Kind.BULK_OPENINGS,
                "primary/delivery/RulingPublisher.java",
                "announceEarlyClose(ranking, members);\n            return null;",
                "",
                "NOTHING_LEAKS"),
        REPLAY_A_WITHHELD_RULING(
                Game.Kind.BULK_OPENINGS,
                "primary/delivery/RulingReplay.java",
                "? lastQuestion - 1 : lastQuestion;",
                "? lastQuestion : lastQuestion;",
                "NOTHING_LEAKS"),
        RELEASE_AT_A_FAILOVER(
                Game.Kind.BULK_OPENINGS,
                "primary/command/RulingReleaser.java",
                "question, findWindowEnd(roomId, settings)",
                "question, findWindowEnd(roomId, null)",
                "NOTHING_LEAKS"),
        RELEASE_ON_REQUEST_BEFORE_THE_WINDOW(
                Game.Kind.BULK_OPENINGS,
                "primary/command/RulingReleaser.java",
                "!deferRelease(roomId, question)",
                "true",
                "NOTHING_LEAKS"),
        NEVER_RESUME_A_RELEASE(
                Game.Kind.BULK_OPENINGS,
                "primary/command/RulingReleaser.java",
                "void resumeReleases() {",
                "$0 if (true) return;",
                "LIVENESS"),
        IGNORE_THE_REVEAL_OF_ANOTHER_ROOM(
                Game.Kind.BULK_OPENINGS,
                "timing/DelayFlags.java",
                "!judged.mayFollowReveal()",
                "true",
                "VERIFIED_WIN_PRECEDES_EVERY_REVEAL"),
        IGNORE_THE_PROMPT_OF_ANOTHER_ROOM(
                Game.Kind.BULK_OPENINGS,
                "timing/HeadStart.java",
                "return micros + micros / MARGIN_DIVISOR;",
                "return 0;",
                "VERIFIED_WIN_COUNTS_EVERY_PROMPT"),
        ASSUME_THAT_AN_OPEN_ROOM_HAS_REVEALED(
                Game.Kind.BULK_OPENINGS,
                "primary/command/RulingReleaser.java",
                "|| proposedEarliest == null",
                "|| true",
                "NO_ROOM_LOSES_BY_ANOTHER"),
        RELEASE_A_SHOW_AT_ITS_RULING(
                Game.Kind.SHOW, "log/ShowParts.java", "verdict.released() && ", "", "NOTHING_LEAKS"),
        DELIVER_BEFORE_THE_COMMIT_OF_THE_ROOT(
                Game.Kind.SHOW,
                "primary/command/ShowRootDriver.java",
                "pipeline.proposeRecord(new LogRecord.RuleShow(ruling));",
                "$0 String id = ruling.summary().roomId(); int number = ruling.summary().question(); var body = state.getArchive().findStoredBody(id, number); listener.accept(new ShowTask(state.getArchive().getShows().findShow(id), number, body, null, null, new ShowVerdict(ruling, 0, false, ruling.winner(), false, List.of(), !body.getShowLink().onRelease())));",
                "NOTHING_LEAKS"),
        LEAVE_OUT_THE_LAST_ROOM(
                Game.Kind.SHOW,
                "primary/command/PartRound.java",
                "unsealedRoomIds.isEmpty() && callback",
                "(unsealedRoomIds.isEmpty() || (unsealedRoomIds.size() == 1 && !sealsByRoom.isEmpty())) && callback",
                "NO_ROOM_IS_LEFT_OUT"),
        REPORT_BEFORE_THE_COMMIT_OF_THE_RANKS(
                Game.Kind.SHOW,
                "primary/command/ShowRoomDriver.java",
                "context.pipeline().runAfterCommit(() -> onCommitted.accept(report));",
                "onCommitted.accept(report);",
                "HISTORY|P1_"),
        FORGET_SHOWS_AT_A_FAILOVER(
                Game.Kind.SHOW, "log/ShowRoots.java", "List.copyOf(pendingByShow.keySet())", "List.of()", "LIVENESS"),
        CREATE_A_QUESTION_TWICE(
                Game.Kind.SHOW,
                "host/ShowCommands.java",
                "? new HostReply.Created(true)",
                "? new HostReply.Created(false)",
                "repeated_opening"),
        COUNT_BOTH_SEATS_OF_A_PLAYER(
                Game.Kind.SHOW,
                "show/ShowCoordinator.java",
                "!task.show().isPartitioned()",
                "false",
                "wrong_show_rank"),
        SEND_THE_RANK_IN_THE_ROOM(
                Game.Kind.SHOW,
                "primary/delivery/ShowFrames.java",
                "? position : 0",
                "? roomOutcome.rank() : 0",
                "wrong_show_rank"),
        VERIFY_WITHOUT_THE_RUNNER_UP(
                Game.Kind.SHOW, "show/ShowRulings.java", "first.size() == 1", "true", "wrongly_verified_winner"),
        IGNORE_THE_FIRST_PROMPT_OF_THE_SHOW(
                Game.Kind.SHOW,
                "round/Round.java",
                "addShowDelay(evidence, context) : evidence",
                "evidence : evidence",
                "wrongly_verified_winner"),
        DROP_THE_FLAGS_OF_THE_SHOW(
                Game.Kind.SHOW,
                "log/ShowResults.java",
                "ranks.flagged().get(roomRank - 1)",
                "false",
                "unflagged_understatement"),
        ADMIT_WRONG_ANSWERS(
                Game.Kind.SHOW,
                "log/ShowResults.java",
                "if (isQualifying(result, grader)) {",
                "if (result.rank() > 0) {",
                "wrong_admission"),
        ADMIT_DISQUALIFIED_PLAYERS(
                Game.Kind.SHOW,
                "log/ShowResults.java",
                "disqualified.forEach(survivors::remove);",
                "",
                "wrong_admission"),
        ELIMINATE_BY_A_VOIDED_QUESTION(
                Game.Kind.SHOW,
                "log/ShowRoots.java",
                "private boolean eliminatesPlayers(ShowVerdict verdict) {",
                "$0 if (true) return true;",
                "wrong_admission"),
        OPEN_BEFORE_THE_SCHEDULED_TIME(
                Game.Kind.SHOW,
                "primary/command/ShowRootDriver.java",
                "if (remainingMillis > 0)",
                "if (false)",
                "early_reveal|IndexOutOfBounds");

        final Game.Kind kind;
        final String file;
        final String original;
        final String replacement;
        final String expectedViolationPattern;

        Mutation(Game.Kind kind, String file, String original, String replacement, String expectedViolationPattern) {
            this.kind = kind;
            this.file = file;
            this.original = original;
            this.replacement = replacement;
            this.expectedViolationPattern = expectedViolationPattern;
        }
    }

    @ParameterizedTest
    @EnumSource
    void mutationViolatesItsPromise(Mutation mutation, @TempDir Path classDirectory)
            throws IOException, ReflectiveOperationException {
        Pattern expectedViolation = Pattern.compile(mutation.expectedViolationPattern);
        try (URLClassLoader loader =
                MutatedCore.loadMutation(classDirectory, mutation.file, mutation.original, mutation.replacement)) {
            Method runGame = findRunGame(loader);
            long seed = 0;
            while (seed < MAX_SEED_COUNT
                    && !expectedViolation
                            .matcher(runGame.invoke(null, mutation.kind.name(), seed, false)
                                    .toString())
                            .find()) {
                seed++;
            }

            assertThat(seed)
                    .as("the first seed that violates %s", expectedViolation)
                    .isLessThan(MAX_SEED_COUNT);
            System.out.println(mutation + " fails at seed " + seed);
        }
    }

    /** The simulated games are too small for a second range, unless the ranges are smaller too. */
    @Test
    void mergeInSeveralRangesKeepsEveryPromise(@TempDir Path classDirectory)
            throws IOException, ReflectiveOperationException {
        var replacements =
                Map.of("SAMPLE_INTERVAL = 128", "SAMPLE_INTERVAL = 2", "rangeEntryCount / SAMPLE_INTERVAL", "2");
        List<String> results = new ArrayList<>();
        try (URLClassLoader loader =
                MutatedCore.loadMutation(classDirectory, "partition/RangePlanner.java", replacements)) {
            for (long seed = 0; seed < GameSimulationTest.SEED_COUNT; seed++) {
                results.add(findRunGame(loader)
                        .invoke(null, Game.Kind.SHOW.name(), seed, false)
                        .toString());
            }
        }

        assertThat(results)
                .allMatch(result -> result.contains("violation=null"))
                .anyMatch(result -> result.contains("show.partial_range"));
    }

    private static Method findRunGame(URLClassLoader loader) throws ReflectiveOperationException {
        Method runGame = loader.loadClass(Simulation.class.getName())
                .getDeclaredMethod("runGame", String.class, long.class, boolean.class);
        runGame.setAccessible(true);
        return runGame;
    }
}
