package io.fairbuzz.server.gateway;

import io.fairbuzz.protocol.player.ClientMessage;
import org.jspecify.annotations.Nullable;

/** The game logic of one event loop, as the socket layer sees it. All calls come from that loop. */
interface PlayerService {
    /**
     * Returns the listener for {@code channel}, or null after closing {@code channel} to refuse the join. Calls
     * {@link PlayerChannel#tryAdmitJoin} once the token is verified.
     */
    @Nullable
    PlayerListener acceptJoin(PlayerChannel channel, ClientMessage.Join join);

    /**
     * Called in every iteration. All input that arrived before {@code drainedUntilMicros} has been delivered.
     *
     * @return the interval in microseconds at which an idle loop must call again, or 0 if work is waiting
     */
    long advanceTime(long nowMicros, long drainedUntilMicros);
}
