# A full port evicted the slowest link's handshake

**Found by** a model tester at the connection limits. With an audience 6% over the limits, a seated player on a 900 ms link lost about 25 handshakes
in a row, and a slower player won, verified. At 10%, questions ended at the time limit.

**Cause.** About 4% of a full port's connections are left for handshakes. Refused pages dialed every endpoint every 1 to 2 s, which exceeded that.
Each new connection evicted the oldest, so only handshakes that were shorter than the queue's turnover survived. Each eviction, even of a connection that was
already closing, also counted as an overload, which stops the timeouts.

**Fix.**

- `EvictableConnections` first closes those that cannot be a handshake: older than 5 s, or closing. That is no overload.
- Otherwise it closes the oldest of the newer half. The older half completes whatever its links, so refused pages learn of their refusal.
- A client that gets `overloaded` has no seat, so its backoff grows to 20 s instead of 2 s, until a welcome. A refused spectator now gets that reason too.

**Not chosen.** Refusing the newest connection would fail health checks during a flood. A proof of the seat in the URL comes one round trip after the accept with TLS,
so it protects only half of a handshake.

**Cost.** A refused page joins up to 20 s after a seat has become free. Pages of 0.5.0 and earlier keep their short backoff; while those overflow the
handshake slots, a seated player's attempt succeeds by chance, and the timeouts stop.

**Tests.** `EvictableConnectionsTest`, and `scenarios/reconnect/seat-refused.txt` for both clients. On real processes, the slow player then won in 12 of 12 rooms.
