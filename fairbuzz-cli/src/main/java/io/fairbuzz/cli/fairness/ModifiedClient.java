package io.fairbuzz.cli.fairness;

import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.loadtest.link.LinkObserver;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import java.util.random.RandomGenerator;

/** A player who reports less than their true reaction time. */
record ModifiedClient(Strategy strategy, Scheduler scheduler, RandomGenerator random)
        implements PlayerListener, LinkObserver {
    static final List<Strategy> STRATEGIES = List.of(
            new Strategy("Honest", 0, 0, 0),
            new Strategy("Script subtracts 30 ms", 30, 0, 0),
            new Strategy("Script subtracts 300 ms", 300, 0, 0),
            new Strategy("Script subtracts 800 ms, delays its pongs as much", 800, 800, 0),
            new Strategy("Script subtracts 2,500 ms", 2500, 0, 0),
            new Strategy("Native client subtracts 800 ms, delays all pongs as much", 800, 800, 800),
            new Strategy("Native client subtracts 2,500 ms, delays all pongs as much", 2500, 2500, 2500));

    /** Subtracts {@code gainMillis} from each answer. It withholds text pongs and display acknowledgements, and control pongs, for the given times. */
    record Strategy(String name, long gainMillis, long probeDelayMillis, long controlDelayMillis) {}

    @Override
    public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
        long reportedMicros = random.nextLong(200_000, 400_000);
        long gainMicros = strategy.gainMillis() * 1000;
        scheduler.scheduleAfter(
                reportedMicros + gainMicros, () -> session.submitAnswer(prompt.question(), reportedMicros, null));
    }

    @Override
    public long getControlHoldMicros() {
        return strategy.controlDelayMillis() * 1000;
    }

    @Override
    public long getHoldMicros(ClientMessage message) {
        boolean probeReply = message instanceof ClientMessage.Pong || message instanceof ClientMessage.Displayed;
        return probeReply ? strategy.probeDelayMillis() * 1000 : 0;
    }
}
