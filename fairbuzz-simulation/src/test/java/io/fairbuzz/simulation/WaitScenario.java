package io.fairbuzz.simulation;

import static io.fairbuzz.simulation.WaitSimulation.NEIGHBORHOOD_SIZE;

import io.fairbuzz.core.timing.SilenceCensus;
import java.util.function.Consumer;

/** One rule of the waiting policy each: the faults that few random seeds draw, and the bounds that no history check states. */
@SuppressWarnings("ImmutableEnumChecker")
enum WaitScenario {
    VANISH(Setup.STANDBY, Expectation.within(3500), run -> run.scheduleAt(0, () -> run.dropPlayer(0))),
    CLOSED_PAGE(Setup.STANDBY, Expectation.within(7800), run -> run.scheduleAt(0, () -> run.closePage(0))),
    CRASH(
            Setup.STANDBY,
            Expectation.within(8700),
            run -> run.scheduleAt(0, () -> {
                run.resetConnections(1);
                run.dropPlayer(0);
            })),
    VANISH_WITH_NODE(Setup.STANDBY, Expectation.within(8000), run -> {
        run.scheduleAt(0, () -> run.dropPlayer(0));
        run.scheduleAt(200, run::killHomeNode);
    }),
    VANISH_BESIDE_A_SLOW_NODE(
            new Setup(2 * Setup.PLAYER_COUNT, PlayerLink.Kind.FIBER, false, 600), Expectation.within(19_500), run -> {
                run.scheduleAt(0, () -> run.dropPlayer(0));
                for (int offsetMillis = 500; offsetMillis < 60_000; offsetMillis += 2400) {
                    run.scheduleAt(offsetMillis, () -> run.stallFollowerUplink(2300));
                }
            }),
    HANDOFF(Setup.STANDBY, Expectation.WIN, run -> run.scheduleAt(0, () -> run.stallLink(1950))),
    OUTAGE_AT_THE_PROMPT(Setup.STANDBY, Expectation.WIN, run -> run.scheduleAt(0, () -> run.stallLink(2800))),
    OUTAGE_OF_A_SLOW_LINK(Setup.SLOW_LINK, Expectation.WIN, run -> run.scheduleAt(400, () -> run.stallLink(2800))),
    OUTAGE_OF_A_SLOW_LINK_AT_THE_HEDGE(Setup.SLOW_LINK, Expectation.WIN, run -> {
        run.scheduleAt(0, () -> run.stallConnections(0, false, 20_000));
        run.scheduleAt(1300, () -> run.stallLink(2700));
    }),
    OUTAGE_OF_A_FAST_LINK_AT_THE_HEDGE(Setup.STANDBY, Expectation.WIN, run -> {
        run.scheduleAt(0, () -> run.stallConnections(0, false, 20_000));
        run.scheduleAt(280, () -> run.stallLink(2800));
    }),
    OUTAGE_ACROSS_THE_OPENING(Setup.STANDBY, Expectation.WIN, run -> run.scheduleAt(-1950, () -> run.stallLink(2700))),
    TIMEOUT_JUST_BEFORE_THE_OPENING(Setup.STANDBY, Expectation.WIN, run -> {
        run.excludeOtherPlayers();
        run.scheduleAt(-2700, () -> run.stallLink(2750));
    }),
    RETURN_JUST_AFTER_THE_OPENING(Setup.STANDBY, Expectation.WIN, run -> {
        run.scheduleAt(-5500, () -> {
            run.stallConnections(0, true, 20_000);
            run.holdJoins(1, 6300);
        });
        run.scheduleAt(800, () -> run.players.getFirst().disruptSession(SimulatedPlayer.Disruption.SILENT_RECONNECT));
    }),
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
    SMALL_STALL_OF_IDLE_PLAYERS(
            new Setup(Setup.LARGE_PLAYER_COUNT, Setup.LARGE_PLAYER_COUNT, PlayerLink.Kind.FIBER, true, 600),
            Expectation.WIN,
            run -> {
                run.excludeOtherPlayers();
                run.scheduleAt(0, () -> {
                    for (int index = 0; index < SilenceCensus.getAlarmThreshold(Setup.LARGE_PLAYER_COUNT); index++) {
                        run.stallConnections(index, true, 7000);
                    }
                    run.holdJoins(1, 7000);
                });
            }),
    LAST_CONNECTION_OF_A_STALLED_NODE(
            new Setup(NEIGHBORHOOD_SIZE, PlayerLink.Kind.FIBER, true, 600), Expectation.WIN, run -> {
                run.scheduleAt(-7000, () -> run.stallHomeUplink(140_000));
                run.scheduleAt(-7000, () -> run.stallUplinks(60_000));
                run.scheduleAt(0, () -> run.holdJoins(1, 4000));
            }),
    STANDBY_WITHOUT_A_WELCOME(
            Setup.SLOW_LINK, Expectation.WIN, run -> run.scheduleAt(-12_000, () -> run.stallAtStandbyJoin(0))),
    STANDBY_STALLS_AFTER_A_RESET(Setup.SLOW_LINK, Expectation.WIN, run -> {
        run.setFastestReaction(500);
        run.scheduleAt(0, run::resetMainConnection);
        run.scheduleAt(950, () -> run.stallConnections(0, true, 20_000));
    }),
    RESET_BESIDE_A_STALLED_STANDBY_OF_A_LARGE_GATEWAY(Setup.STANDBY, Expectation.WIN, run -> {
        run.enlargeGateways();
        run.scheduleAt(0, () -> {
            run.stallStandby(20_000);
            run.resetMainConnection();
        });
    }),
    KILL_BESIDE_A_STALLED_STANDBY_OF_A_LARGE_GATEWAY(Setup.SLOW_LINK, Expectation.WIN, run -> {
        run.enlargeGateways();
        run.scheduleAt(0, () -> {
            run.stallStandby(20_000);
            run.killHomeNode();
        });
    }),
    OUTAGE_AFTER_A_PARTITION_OF_A_CONGESTED_GATEWAY(
            new Setup(2, 1, PlayerLink.Kind.FIBER, false, 600), Expectation.WIN, run -> {
                run.congestGateways();
                run.scheduleAt(0, () -> run.partitionHomeNode(65_000));
                run.scheduleAt(100, () -> run.blockClientsOfOtherNodes(12_000));
            }),
    HELD_JOINS_AFTER_A_PARTITION_OF_A_CONGESTED_GATEWAY(
            new Setup(Setup.PLAYER_COUNT, PlayerLink.Kind.FIBER, true, 30_000), Expectation.WIN, run -> {
                run.congestGateways();
                run.scheduleAt(0, () -> {
                    run.partitionHomeNode(65_000);
                    run.stallStandby(60_000);
                    run.holdJoins(1, 12_000);
                });
            }),
    ABANDONED_STANDBY(Setup.STANDBY, Expectation.WIN, run -> {
        run.scheduleAt(-300, () -> run.players.getFirst().disruptSession(SimulatedPlayer.Disruption.SILENT_RECONNECT));
        run.scheduleAt(-100, () -> {
            run.holdJoins(1, 6000);
            run.resetConnections(1);
        });
    }),
    STALL_BESIDE_AN_ABANDONED_STANDBY(Setup.STANDBY, Expectation.WIN, run -> {
        run.scheduleAt(-300, () -> run.players.getFirst().disruptSession(SimulatedPlayer.Disruption.SILENT_RECONNECT));
        run.scheduleAt(0, () -> {
            run.holdJoins(1, 5000);
            run.stallConnections(0, false, 20_000);
        });
    }),
    HELD_JOIN_BESIDE_A_STANDBY_WITHOUT_A_WELCOME(
            Setup.SLOW_LINK, Expectation.WIN, run -> run.scheduleAt(-12_000, () -> run.stallAtStandbyJoin(5000))),
    NEW_SESSION_AFTER_A_RELOAD_ON_A_SLOW_LINK(Setup.SLOW_LINK, Expectation.WIN, run -> {
        run.scheduleAt(-600, () -> run.endSession(0));
        run.scheduleAt(2400, () -> run.players.getFirst().startSession());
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
    LONG_STALL_OF_HALF(
            new Setup(2 * Setup.PLAYER_COUNT, Setup.PLAYER_COUNT, PlayerLink.Kind.STEADY_SLOW, true, 600),
            Expectation.WIN,
            run -> run.scheduleAt(0, () -> run.stallPlayers(Setup.PLAYER_COUNT, 30_000))),
    VANISH_IN_A_MASS_LOSS(
            new Setup(2 * Setup.PLAYER_COUNT, 2 * Setup.PLAYER_COUNT, PlayerLink.Kind.FIBER, true, 600),
            Expectation.within(17_500),
            run -> run.scheduleAt(0, () -> {
                run.resetConnections(Setup.PLAYER_COUNT);
                run.dropPlayer(0);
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
    PAGE_RELOADS_IN_A_LONG_OUTAGE(new Setup(2, 1, PlayerLink.Kind.FIBER, false, 600), Expectation.WIN, run -> {
        run.scheduleAt(-500, () -> run.stallAllDownlinks(46_000));
        run.scheduleAt(4000, () -> run.players.get(1).disruptSession(SimulatedPlayer.Disruption.RELOAD));
    }),
    LONG_OUTAGE_AFTER_A_NODE_FAULT(new Setup(2, 1, PlayerLink.Kind.FIBER, false, 600), Expectation.WIN, run -> {
        run.scheduleAt(0, () -> {
            run.holdJoins(1, 6000);
            run.killHomeNode();
        });
        run.scheduleAt(5000, () -> run.blockAllClients(41_000));
    }),
    OUTAGE_AT_THE_END_OF_A_TIMEOUT(Setup.NO_STANDBY, new Expectation(false, 10_500, 30_000), run -> {
        run.scheduleAt(0, () -> {
            run.resetConnections(1);
            run.dropPlayer(0);
        });
        run.scheduleAt(8100, () -> run.blockAllClients(3000));
    }),
    LAST_CLIENT(new Setup(2, PlayerLink.Kind.FIBER, false, 600), new Expectation(false, 20_000, 45_000), run -> {
        run.scheduleAt(0, () -> run.dropPlayer(0));
        run.scheduleAt(2000, () -> run.closePage(1));
    }),
    RECONNECT_LOOP(Setup.NO_STANDBY, Expectation.within(20_500), run -> {
        run.scheduleAt(0, () -> run.dropPlayer(0));
        for (int offsetMillis = 0; offsetMillis < 70_000; offsetMillis += 3000) {
            run.scheduleAt(offsetMillis, run::joinAndReset);
        }
    });

    /** {@code linkKind} is that of the fastest player, whose node has {@code neighborhoodSize} main connections. */
    record Setup(
            int playerCount, int neighborhoodSize, PlayerLink.Kind linkKind, boolean usesStandby, int windowMillis) {
        /** A node needs over a second to probe this many connections. */
        static final int LARGE_PLAYER_COUNT = 500;

        static final int PLAYER_COUNT = 12;
        static final Setup STANDBY = new Setup(PLAYER_COUNT, PlayerLink.Kind.FIBER, true, 600);
        static final Setup NO_STANDBY = new Setup(PLAYER_COUNT, PlayerLink.Kind.FIBER, false, 600);
        static final Setup SLOW_LINK = new Setup(PLAYER_COUNT, PlayerLink.Kind.STEADY_SLOW, true, 600);

        Setup(int playerCount, PlayerLink.Kind linkKind, boolean usesStandby, int windowMillis) {
            this(playerCount, NEIGHBORHOOD_SIZE, linkKind, usesStandby, windowMillis);
        }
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
