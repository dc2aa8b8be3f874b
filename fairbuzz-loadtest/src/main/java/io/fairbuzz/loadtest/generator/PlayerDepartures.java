package io.fairbuzz.loadtest.generator;

import io.fairbuzz.loadtest.history.Interruption;
import io.fairbuzz.loadtest.history.Interruption.Cause;
import io.fairbuzz.loadtest.history.PlayerRecord.AppliedDeparture;
import io.fairbuzz.loadtest.workload.Departure;

/**
 * Applies the departures of one player as a page with the browser SDK meets them, and records each outage as the
 * player's own. The stall of one connection is a proxy's, so it makes no answer ineligible.
 */
final class PlayerDepartures {
    private static final long PAGE_START_MICROS = 300_000;
    private static final int PAGE_LOAD_ROUND_TRIP_COUNT = 3;
    private static final double REPORTED_NETWORK_CHANGE_SHARE = 0.5;

    private final SimulatedPlayer player;
    private final PlayerNetwork network;
    private final PlayerRecorder recorder;
    private final PlayerLoop loop;

    /** From the start of an outage to the next welcome. A player has one departure at a time. */
    private boolean isInProgress;

    /** Whether the platform reported no network change, and the session has not dialed since. */
    private boolean isChangeUndetected;

    private boolean isLocked;

    PlayerDepartures(SimulatedPlayer player, PlayerNetwork network, PlayerRecorder recorder, PlayerLoop loop) {
        this.player = player;
        this.network = network;
        this.recorder = recorder;
        this.loop = loop;
    }

    /** A phone that would be unlocked after {@code runEndAt} stays locked. */
    void applyDeparture(Departure departure, long runEndAt) {
        if (isInProgress || player.getRecord().welcomeReadAt == 0) {
            return;
        }
        long endAt = loop.getTimeMicros() + departure.durationMicros();
        player.getRecord().departures.add(new AppliedDeparture(departure.kind(), loop.getTimeMicros(), endAt));
        switch (departure.kind()) {
            case CLOSE_PAGE -> {
                player.endPlay();
                network.closeForUnload();
            }
            case CRASH -> {
                player.endPlay();
                network.abortConnections();
            }
            case RELOAD -> reloadPage();
            case LOCK -> {
                if (endAt > runEndAt) {
                    player.goSilent();
                } else {
                    lockPhone(endAt);
                }
            }
            case NETWORK_CHANGE -> changeNetwork(endAt, departure.selector() < REPORTED_NETWORK_CHANGE_SHARE);
            case CONNECTION_STALL -> network.stallOneConnection(departure.selector(), endAt);
        }
    }

    boolean isLocked() {
        return isLocked;
    }

    void handleDial() {
        if (isChangeUndetected) {
            isChangeUndetected = false;
            recorder.restartInjectedDisconnect();
        }
    }

    void handleWelcome() {
        isInProgress = false;
    }

    /** The page load counts as link delay. The new connection is one after the player's own close. */
    private void reloadPage() {
        player.unloadSession();
        network.closeForUnload();
        long loadedAt = loop.getTimeMicros() + PAGE_START_MICROS + PAGE_LOAD_ROUND_TRIP_COUNT * player.getRttMicros();
        recordOutage(Cause.STALL, loadedAt);
        player.scheduleIfActive(loadedAt, () -> {
            recorder.recordInjectedDisconnect(Cause.CLOSE);
            player.startNewSession();
        });
    }

    private void lockPhone(long unlockedAt) {
        isLocked = true;
        network.disconnectUntil(unlockedAt);
        recordOutage(Cause.ABSENCE, unlockedAt);
        player.scheduleIfActive(unlockedAt, () -> {
            isLocked = false;
            player.injectReconnection(Cause.SILENT_LOSS);
        });
    }

    private void changeNetwork(long onlineAt, boolean isReported) {
        network.disconnectUntil(onlineAt);
        recordOutage(Cause.STALL, onlineAt);
        isChangeUndetected = !isReported;
        player.scheduleIfActive(onlineAt, () -> {
            if (isReported) {
                player.injectReconnection(Cause.SILENT_LOSS);
            } else {
                recorder.recordInjectedDisconnect(Cause.SILENT_LOSS);
            }
        });
    }

    private void recordOutage(Cause cause, long endAt) {
        isInProgress = true;
        long startAt = loop.getTimeMicros();
        player.getRecord().interruptions.add(new Interruption(cause, startAt, endAt, endAt - startAt, 0));
    }
}
