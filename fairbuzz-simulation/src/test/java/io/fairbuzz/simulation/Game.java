package io.fairbuzz.simulation;

import java.util.List;

/** The rooms of one run, and the hosts that open their questions. */
interface Game {
    enum Kind {
        ROOMS,
        BULK_OPENINGS,
        SHOW,
        /** Like {@link #ROOMS}, while most gateways behave as if they had thousands of connections. */
        LARGE_GATEWAYS;

        int getMaxShardCount() {
            return this == ROOMS || this == LARGE_GATEWAYS ? 2 : 3;
        }

        Game startGame(Cluster cluster, FaultInjector injector) {
            return switch (this) {
                case ROOMS -> new SeparateRooms(cluster, injector);
                case BULK_OPENINGS -> new BulkOpenings(cluster, injector);
                case LARGE_GATEWAYS -> {
                    cluster.initializeGateways(gateway -> gateway.setMaxSmallConnectionCount(
                            cluster.simulator.drawElement(List.of(0, 0, 0, 4, 1000))));
                    yield new SeparateRooms(cluster, injector);
                }
                case SHOW -> new SimulatedShow(cluster, injector);
            };
        }
    }

    List<SimulatedRoom> getRooms();

    /** Returns whether every room has a ruling of a question that was opened after the last fault, with every player back. */
    boolean isFinished();

    /** Checks the promises that span rooms. The history of each room is complete by then. */
    default void checkHistory() {}
}
