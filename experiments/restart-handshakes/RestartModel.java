package io.fairbuzz.simulation;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Connector;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;

/** Counts TLS handshakes after a full restart of 3 nodes, each of which serves handshakes from a FIFO queue. */
final class RestartModel {
    private static final int PLAYER_COUNT = 3000;
    private static final long RESTART_AT = 5_000_000;
    private static final long ROUND_TRIP_MICROS = 40_000;
    private static final List<String> ENDPOINTS = List.of("0", "1", "2");

    private final Simulator simulator = new Simulator(1, false);
    private final long[] busyUntil = new long[ENDPOINTS.size()];
    private final long handshakeMicros;
    private long handshakeCount;
    private long welcomedCount;
    private long allWelcomedAt;

    private RestartModel(long minTotalMillis) {
        handshakeMicros = minTotalMillis * 1000 * ENDPOINTS.size() / PLAYER_COUNT;
    }

    public static void main(String[] arguments) {
        for (long minTotalMillis : List.of(1000L, 3500L, 8000L)) {
            RestartModel model = new RestartModel(minTotalMillis);
            for (int index = 0; index < PLAYER_COUNT; index++) {
                model.new Player().start();
            }
            model.simulator.runUntil(200_000_000);
            System.out.printf(
                    "min_total_ms=%d handshakes_per_player=%.2f welcomed=%d last_welcome_s=%.1f busy_s=%.1f%n",
                    minTotalMillis,
                    (double) model.handshakeCount / PLAYER_COUNT,
                    model.welcomedCount,
                    (model.allWelcomedAt - RESTART_AT) / 1e6,
                    (model.busyUntil[0] - RESTART_AT) / 1e6);
        }
    }

    private final class Player implements Connector, PlayerListener {
        private boolean welcomed;

        void start() {
            new PlayerSession(
                            new ClientMessage.Join("p", "s"),
                            simulator.drawPermutation(ENDPOINTS),
                            this,
                            new DriftingClock(simulator),
                            simulator.random,
                            this)
                    .start();
        }

        @Override
        public Connection openConnection(String endpoint, Connection.Listener listener) {
            int node = Integer.parseInt(endpoint);
            boolean[] closed = new boolean[1];
            if (simulator.getTime() < RESTART_AT) {
                simulator.scheduleAfter(ROUND_TRIP_MICROS, () -> listener.onClose(Connection.ABNORMAL_CLOSURE));
            } else {
                simulator.scheduleAfter(ROUND_TRIP_MICROS * 3 / 2, () -> {
                    handshakeCount++;
                    busyUntil[node] = Math.max(busyUntil[node], simulator.getTime()) + handshakeMicros;
                    simulator.scheduleAt(busyUntil[node] + ROUND_TRIP_MICROS * 3 / 2, listener::onOpen);
                });
            }
            return new Connection() {
                @Override
                public void sendMessage(ClientMessage message) {
                    if (message instanceof ClientMessage.Join) {
                        simulator.scheduleAfter(ROUND_TRIP_MICROS, () -> {
                            if (!closed[0]) {
                                sendWelcome(listener);
                            }
                        });
                    }
                }

                @Override
                public void close(int closeCode) {
                    closed[0] = true;
                }
            };
        }

        private void sendWelcome(Connection.Listener listener) {
            listener.onMessage(new ServerMessage.Welcome("r", "p", List.of()));
            listener.onMessage(new ServerMessage.Ping(1, 1_000_000));
            if (!welcomed) {
                welcomed = true;
                welcomedCount++;
                allWelcomedAt = simulator.getTime();
            }
        }
    }
}
