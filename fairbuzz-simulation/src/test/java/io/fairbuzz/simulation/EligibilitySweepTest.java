package io.fairbuzz.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Sweeps the rule for an eligible answer of docs/load-testing.md: the fastest player must win with each {@link Event}, on each
 * link, from each start time and in each {@link Mode}. {@code -Dsimulation.seed} selects other clusters and timings.
 */
@Tag("slow")
class EligibilitySweepTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SLOW_MILLIS = 900;
    /** With the retransmission that follows it, the outage lasts up to {@code max_link_delay_ms}. */
    private static final int OUTAGE_MILLIS = (int) (3000 - ClientSocket.MAX_RETRANSMIT_MICROS / 1000);

    private static final int PROXY_FAULT_MILLIS = 30_000;

    /** The round trips before and after the event. */
    private record Link(int beforeMillis, int afterMillis) {}

    private static final List<Link> STEADY_LINKS =
            List.of(new Link(15, 15), new Link(80, 80), new Link(SLOW_MILLIS, SLOW_MILLIS), new Link(SLOW_MILLIS, 80));
    private static final List<Link> ALL_LINKS = List.of(
            new Link(15, 15),
            new Link(80, 80),
            new Link(SLOW_MILLIS, SLOW_MILLIS),
            new Link(SLOW_MILLIS, 80),
            new Link(15, SLOW_MILLIS),
            new Link(80, SLOW_MILLIS));

    /** From the opening. The fastest player reacts 150 ms after the prompt. */
    private static final List<Integer> ALL_STARTS =
            List.of(-6000, -3000, -2000, -1000, -500, -100, 0, 50, 160, 500, 700);
    /** A page that is reloaded later has been sent the prompt, so its time includes the reload. */
    private static final List<Integer> STARTS_BEFORE_THE_PROMPT = List.of(-6000, -3000, -2000, -1000, -600);

    /** The main connection's stall begins with the opening. */
    private static final List<Integer> STARTS_AROUND_THE_HEDGE = List.of(0, 100, 200, 280, 320, 400, 500, 1200, 1700);

    private static final List<Integer> FEW_STARTS = List.of(-2000, 0, 160);

    private enum Mode {
        BUZZER(10_000),
        SHORT_WINDOW(600),
        LONG_WINDOW(10_000);

        final int windowMillis;

        Mode(int windowMillis) {
            this.windowMillis = windowMillis;
        }
    }

    /** An outage that ends on a slower link is a silence of over 3 s, so such events have only steady links. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Event {
        HANDOFF(ALL_LINKS, ALL_STARTS, 3, 12),
        OUTAGE(STEADY_LINKS, ALL_STARTS, 3, 12),
        RESET(ALL_LINKS, ALL_STARTS, 3, 12),
        RESET_AND_OUTAGE(ALL_LINKS, ALL_STARTS, 3, 12),
        RESET_OF_MAIN_AND_OUTAGE(ALL_LINKS, ALL_STARTS, 3, 12),
        RELOAD(ALL_LINKS, STARTS_BEFORE_THE_PROMPT, 3, 12),
        NEW_SESSION(ALL_LINKS, STARTS_BEFORE_THE_PROMPT, 3, 12),
        NETWORK_CHANGE(ALL_LINKS, ALL_STARTS, 3, 12),
        STALL_OF_MAIN(ALL_LINKS, ALL_STARTS, 3, 12),
        STALL_OF_MAIN_AND_OUTAGE(STEADY_LINKS, STARTS_AROUND_THE_HEDGE, 3, 12),
        KILL_AND_OUTAGE(STEADY_LINKS, ALL_STARTS, 12),
        STALL_OF_HALF(ALL_LINKS, FEW_STARTS, 24),
        RESET_OF_HALF(ALL_LINKS, FEW_STARTS, 24),
        STALL_OF_ALL(ALL_LINKS, FEW_STARTS, 3, 24),
        STALL_OF_THREE_PERCENT(List.of(new Link(15, 15), new Link(80, SLOW_MILLIS)), List.of(0), 1000);

        final List<Link> links;
        final List<Integer> startsMillis;
        final int[] playerCounts;

        Event(List<Link> links, List<Integer> startsMillis, int... playerCounts) {
            this.links = links;
            this.startsMillis = startsMillis;
            this.playerCounts = playerCounts;
        }
    }

    private record Case(Event event, Link link, int startMillis, Mode mode, int playerCount) {
        Simulation.Result runCase(long seed, boolean tracing) {
            int neighborhoodSize = playerCount > 12 ? playerCount : Math.ceilDiv(playerCount, 3);
            var setup = new WaitScenario.Setup(
                    playerCount, neighborhoodSize, PlayerLink.Kind.MOBILE, true, mode.windowMillis);
            return WaitSimulation.runScript(this + " with seed=" + seed, setup, this::scheduleEvent, seed, tracing);
        }

        private void scheduleEvent(WaitSimulation run) {
            if (mode == Mode.BUZZER) {
                run.enableBuzzerMode();
            }
            run.setRoundTrip(link.beforeMillis());
            if (event == Event.STALL_OF_MAIN_AND_OUTAGE) {
                run.scheduleAt(0, () -> run.stallConnections(0, false, PROXY_FAULT_MILLIS));
            }
            run.scheduleAt(startMillis, () -> {
                run.setRoundTrip(link.afterMillis());
                injectEvent(run);
            });
        }

        private void injectEvent(WaitSimulation run) {
            SimulatedPlayer fastest = run.players.getFirst();
            switch (event) {
                case HANDOFF -> {}
                case OUTAGE, STALL_OF_MAIN_AND_OUTAGE -> run.stallLink(OUTAGE_MILLIS);
                case RESET -> run.resetConnections(1);
                case RESET_AND_OUTAGE -> {
                    run.stallLink(OUTAGE_MILLIS);
                    run.resetConnections(1);
                }
                case RESET_OF_MAIN_AND_OUTAGE -> {
                    run.stallLink(OUTAGE_MILLIS);
                    run.resetMainConnection();
                }
                case RELOAD -> {
                    run.closePage(0);
                    run.scheduleAt(startMillis + 300 + 3L * link.afterMillis(), fastest::startSession);
                }
                case NEW_SESSION -> fastest.disruptSession(SimulatedPlayer.Disruption.RELOAD);
                case NETWORK_CHANGE -> fastest.disruptSession(SimulatedPlayer.Disruption.RECONNECT);
                case STALL_OF_MAIN -> run.stallConnections(0, false, PROXY_FAULT_MILLIS);
                case KILL_AND_OUTAGE -> {
                    run.stallLink(OUTAGE_MILLIS);
                    run.killHomeNode();
                }
                case STALL_OF_HALF -> run.stallPlayers(playerCount / 2, PROXY_FAULT_MILLIS);
                case RESET_OF_HALF -> {
                    run.holdJoins(playerCount / 2, PROXY_FAULT_MILLIS);
                    run.resetConnections(playerCount / 2);
                }
                case STALL_OF_ALL -> run.stallPlayers(playerCount, PROXY_FAULT_MILLIS);
                case STALL_OF_THREE_PERCENT -> run.stallPlayers(playerCount * 3 / 100, PROXY_FAULT_MILLIS);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void fastestPlayerWins(Event event) {
        List<Case> cases = listCases(event);

        List<String> failures = IntStream.range(0, cases.size())
                .parallel()
                .mapToObj(index ->
                        cases.get(index).runCase(FIRST_SEED + index, false).violation())
                .filter(Objects::nonNull)
                .map(Check.Violation::getMessage)
                .toList();

        assertThat(failures).as("%d of %d cases", failures.size(), cases.size()).isEmpty();
    }

    private static List<Case> listCases(Event event) {
        List<Case> cases = new ArrayList<>();
        for (Link link : event.links) {
            for (int startMillis : event.startsMillis) {
                for (Mode mode : Mode.values()) {
                    for (int playerCount : event.playerCounts) {
                        cases.add(new Case(event, link, startMillis, mode, playerCount));
                    }
                }
            }
        }
        return cases;
    }
}
