package io.fairbuzz.simulation;

import static io.fairbuzz.simulation.WaitSimulation.NEIGHBORHOOD_SIZE;

import java.util.function.Consumer;

/** One rule of the waiting policy each: the faults that few random seeds draw, and the bounds that no history check states. */
@SuppressWarnings("ImmutableEnumChecker")
enum WaitScenario {
    VANISH(Setup.STANDBY, Expectation.within(2800), run -> run.scheduleAt(0, () -> run.vanish(0))),
    CLOSED_PAGE(Setup.STANDBY, Expectation.within(2800), run -> run.scheduleAt(0, () -> run.closePage(0))),
    CRASH(
            Setup.STANDBY,
            Expectation.within(2800),
            run -> run.scheduleAt(0, () -> {
                run.resetConnections(1);
                run.vanish(0);
            })),
    VANISH_WITH_NODE(Setup.STANDBY, Expectation.within(8000), run -> {
        run.scheduleAt(0, () -> run.vanish(0));
        run.scheduleAt(200, run::killHomeNode);
    }),
    HANDOFF(Setup.STANDBY, Expectation.WIN, run -> run.scheduleAt(0, () -> run.stallLink(1950))),
    OUTAGE_ACROSS_THE_OPENING(Setup.STANDBY, Expectation.WIN, run -> run.scheduleAt(-1950, () -> run.stallLink(2700))),
    ANSWER_AT_THE_END_OF_AN_OUTAGE(
            new Setup(Setup.PLAYER_COUNT, PlayerLink.Kind.FIBER, true, 2000), Expectation.WIN, run -> {
                run.setFastestReaction(1900);
                run.scheduleAt(0, () -> run.stallUplinks(2600));
            }),
    OUTAGE_INSIDE_THE_WINDOW(
            new Setup(Setup.PLAYER_COUNT, PlayerLink.Kind.FIBER, true, 30_000),
            Expectation.WIN,
            run -> run.scheduleAt(0, () -> run.stallLink(20_000))),
    STALLED_MAIN_CONNECTION(
            Setup.STANDBY,
            new Expectation(true, 0, 1000),
            run -> run.scheduleAt(0, () -> run.stallConnections(0, false, 20_000))),
    STALLED_ONLY_CONNECTION(
            Setup.NO_STANDBY, Expectation.WIN, run -> run.scheduleAt(0, () -> run.stallConnections(0, false, 20_000))),
    TWO_STALLED_PLAYERS(
            Setup.SLOW_LINK,
            Expectation.WIN,
            run -> run.scheduleAt(0, () -> {
                run.stallConnections(0, true, 20_000);
                run.stallConnections(1, true, 20_000);
            })),
    ABANDONED_STANDBY(Setup.STANDBY, Expectation.WIN, run -> {
        run.scheduleAt(-300, () -> run.players.getFirst().disruptSession(SimulatedPlayer.Disruption.SILENT_RECONNECT));
        run.scheduleAt(-100, () -> {
            run.holdJoins(1, 6000);
            run.resetConnections(1);
        });
    }),
    RELOAD_ON_A_SLOW_LINK(Setup.SLOW_LINK, Expectation.WIN, run -> {
        run.scheduleAt(-600, () -> run.closePage(0));
        run.scheduleAt(2400, () -> run.players.getFirst().startSession());
    }),
    RELOAD_INTO_AN_OUTAGE(new Setup(2, PlayerLink.Kind.FIBER, true, 600), Expectation.WIN, run -> {
        run.scheduleAt(-200, () -> run.closePage(0));
        run.scheduleAt(500, () -> run.blockAllClients(15_000));
        run.scheduleAt(600, () -> run.players.getFirst().startSession());
    }),
    MASS_RESET(
            Setup.STANDBY,
            Expectation.WIN,
            run -> run.scheduleAt(0, () -> {
                run.holdJoins(1, 10_000);
                run.resetConnections(NEIGHBORHOOD_SIZE);
            })),
    REPEATED_RESETS(Setup.SLOW_LINK, Expectation.WIN, run -> {
        run.scheduleAt(0, () -> run.holdJoins(1, 26_000));
        for (int offsetMillis = 0; offsetMillis <= 26_000; offsetMillis += 2000) {
            run.scheduleAt(offsetMillis, () -> run.resetConnections(NEIGHBORHOOD_SIZE));
        }
    }),
    BLOCKED_JOINS(
            Setup.NO_STANDBY,
            Expectation.WIN,
            run -> run.scheduleAt(0, () -> {
                run.holdJoins(NEIGHBORHOOD_SIZE, 20_000);
                run.killHomeNode();
            })),
    LONG_OUTAGE(Setup.STANDBY, Expectation.WIN, run -> {
        run.scheduleAt(0, () -> run.stallLink(1000));
        run.scheduleAt(500, () -> {
            run.blockAllClients(48_000);
            run.resetConnections(Setup.PLAYER_COUNT);
        });
    }),
    OUTAGE_AT_THE_END_OF_A_TIMEOUT(Setup.NO_STANDBY, new Expectation(false, 10_500, 30_000), run -> {
        run.scheduleAt(0, () -> {
            run.resetConnections(1);
            run.vanish(0);
        });
        run.scheduleAt(8100, () -> run.blockAllClients(3000));
    }),
    LAST_CLIENT(new Setup(2, PlayerLink.Kind.FIBER, false, 600), new Expectation(false, 20_000, 45_000), run -> {
        run.scheduleAt(0, () -> run.vanish(0));
        run.scheduleAt(2000, () -> run.closePage(1));
    }),
    RECONNECT_LOOP(Setup.NO_STANDBY, Expectation.within(20_500), run -> {
        run.scheduleAt(0, () -> run.vanish(0));
        for (int offsetMillis = 0; offsetMillis < 70_000; offsetMillis += 3000) {
            run.scheduleAt(offsetMillis, run::joinAndReset);
        }
    });

    /** {@code linkKind} is that of the fastest player. */
    record Setup(int playerCount, PlayerLink.Kind linkKind, boolean usesStandby, int windowMillis) {
        static final int PLAYER_COUNT = 12;
        static final Setup STANDBY = new Setup(PLAYER_COUNT, PlayerLink.Kind.FIBER, true, 600);
        static final Setup NO_STANDBY = new Setup(PLAYER_COUNT, PlayerLink.Kind.FIBER, false, 600);
        static final Setup SLOW_LINK = new Setup(PLAYER_COUNT, PlayerLink.Kind.STEADY_SLOW, true, 600);
    }

    /** The ruling has a winner, and follows the opening by {@code minMillis} to {@code maxMillis}. */
    record Expectation(boolean fastestWins, long minMillis, long maxMillis) {
        static final Expectation WIN = new Expectation(true, 0, Long.MAX_VALUE);

        static Expectation within(long maxMillis) {
            return new Expectation(false, 0, maxMillis);
        }
    }

    final Setup setup;
    final Expectation expectation;
    final Consumer<WaitSimulation> script;

    WaitScenario(Setup setup, Expectation expectation, Consumer<WaitSimulation> script) {
        this.setup = setup;
        this.expectation = expectation;
        this.script = script;
    }
}
