package io.fairbuzz.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Some of 3 to 8 players, who are alone on their cluster, leave at the opening while at least one stays. The question must have a winner. */
@Tag("slow")
class SmallGameSweepTest {
    private static final int WINDOW_MILLIS = 600;
    private static final int MAX_SINGLE_WAIT_MILLIS = 12_000;

    /** Players who leave together look like a proxy's fault; see journal/decisions/eligible-answers.md. */
    private static final int MAX_GROUP_WAIT_MILLIS = 16_500;

    enum Departure {
        VANISH,
        CRASH,
        CLOSE_PAGE,
        END_SESSION;

        void removePlayer(WaitSimulation run, int index) {
            switch (this) {
                case VANISH -> run.dropPlayer(index);
                case CRASH -> {
                    run.resetConnections(index + 1);
                    run.dropPlayer(index);
                }
                case CLOSE_PAGE -> run.closePage(index);
                case END_SESSION -> run.endSession(index);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void waitAfterTheCutoffIsBounded(Departure departure) {
        List<String> failures = new ArrayList<>();
        long seed = 0;
        for (int playerCount = 3; playerCount <= 8; playerCount++) {
            for (int leavingCount = 1; leavingCount < playerCount; leavingCount++) {
                for (int gapMillis : List.of(0, 700)) {
                    for (int neighborhoodSize : List.of(1, playerCount)) {
                        var setup = new WaitScenario.Setup(
                                playerCount, neighborhoodSize, PlayerLink.Kind.FIBER, true, WINDOW_MILLIS);
                        Check.Violation violation = runCase(setup, departure, leavingCount, gapMillis, seed++);
                        if (violation != null) {
                            failures.add(violation.getMessage());
                        }
                    }
                }
            }
        }

        assertThat(failures).isEmpty();
    }

    /** The last player leaves at the opening, and each other one {@code gapMillis} before the next. */
    private static Check.Violation runCase(
            WaitScenario.Setup setup, Departure departure, int leavingCount, int gapMillis, long seed) {
        String name = setup + " with leavingCount=" + leavingCount + " gapMillis=" + gapMillis + " seed=" + seed;
        int maxMillis = WINDOW_MILLIS + (leavingCount == 1 ? MAX_SINGLE_WAIT_MILLIS : MAX_GROUP_WAIT_MILLIS);
        return WaitSimulation.runScript(
                        name,
                        setup,
                        run -> {
                            run.expectRulingWithin(maxMillis);
                            for (int index = 0; index < leavingCount; index++) {
                                int playerIndex = index;
                                run.scheduleAt(
                                        (index + 1L - leavingCount) * gapMillis,
                                        () -> departure.removePlayer(run, playerIndex));
                            }
                        },
                        seed,
                        false)
                .violation();
    }
}
