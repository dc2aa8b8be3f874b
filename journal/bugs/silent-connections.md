# A room ruled without a player whose connection had stalled

**Found by** model testers of timing, on real processes, and by simulation seed 29075684. The faster player lost after a stall of
only the uplink, a stall of two connections, a stall beside screens with one token or after minutes of bad links, and a first
handoff of 900 ms in each direction.

**Cause.** A gateway compared a silent connection with its neighbors to guess whose fault the silence was. If it guessed "the
player's", the connection expired at its ordinary deadline and then became away. Each threshold of that guess had a hole. A client
with a stalled uplink also kept getting pings, so it had no reason to dial again.

**Fix.** The guess no longer ends any wait.

- A connection whose path was silent since the prompt gets the maximum allowance, and its answer is not refused for the delay.
- While it is silent, it cannot expire or become away, unless control pongs show that only the page's script has stopped.
- After 3 s of unanswered pings it is closed with 4002, and the player is awaited for the rest of one reconnect allowance,
  and [later for a whole one](wait-after-a-silent-close.md).
- A pong that a stall held together with the prompt starts the answer window; before, it ended the wait.

The comparison now only lengthens waits, and its confirmation code is gone.

**Considered.** The maximum allowance alone covers stalls of up to 3 s, but a client on a 900 ms link needs 8.2 s to replace a
connection. Sending no more pings would break `next_ms`, and `move` dials one endpoint alone for 4 s.

**Test.** `SilentConnectionTest`, which scripts the schedule of that seed. The simulation now stalls one direction or both, and its checker
no longer excuses a stall for being short or hitting few connections; only one that catches a connection's setup still counts as link delay.

**Cost.** `fairness policies` on `mobile_handoffs`, 19,200 rulings, in which 0.1% of the players vanish in each round:

| Wait, ms | Mean | Median | p99 |
|---|---|---|---|
| Before | 228 | 87 | 1,027 |
| After | 726 | 85 | 9,601 |

A player who vanishes without a close now holds one question for about 8 s instead of 1.6 s.
With `min_allowance_ms=0`, wrong winners fell from 38 to 0.
