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
            new Strategy("Honest", 0, 1, 0),
            new Strategy("Subtracts 30 ms", 30, 1, 0),
            new Strategy("Subtracts 60 ms", 60, 1, 0),
            new Strategy("Subtracts 100 ms", 100, 1, 0),
            new Strategy("Subtracts 2,500 ms from every fourth answer", 2500, 4, 0),
            new Strategy("Subtracts 100 ms, delays probes by 100 ms", 100, 1, 100),
            new Strategy("Subtracts 2,800 ms, delays probes by 2,800 ms", 2800, 1, 2800),
            new Strategy("Subtracts 3,100 ms, delays probes by 2,800 ms", 3100, 1, 2800));

    /** Subtracts {@code gainMillis} from one answer in {@code period}, and withholds pongs and display acknowledgements. */
    record Strategy(String name, long gainMillis, int period, long probeDelayMillis) {}

    @Override
    public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
        long reportedMicros = random.nextLong(200_000, 400_000);
        long gainMicros = prompt.question() % strategy.period() == 0 ? strategy.gainMillis() * 1000 : 0;
        scheduler.scheduleAfter(
                reportedMicros + gainMicros, () -> session.submitAnswer(prompt.question(), reportedMicros, null));
    }

    @Override
    public long getHoldMicros(ClientMessage message) {
        boolean probeReply = message instanceof ClientMessage.Pong || message instanceof ClientMessage.Displayed;
        return probeReply ? strategy.probeDelayMillis() * 1000 : 0;
    }
}
