# A seated player at the connection limit

Found by a stress tester, in two forms.

- Screens with one spectator token filled every node. The fastest player's connection was reset, a screen took the slot, and
  every rejoin got close code 4002. The reconnect allowance ran out, and the slower player won, verified.
- Hosts held 6% of the connections before the players came. No connection stayed evictable, so the node reset every health check.

## Cause

One count covered spectators, new players and seated players, and was checked before the token was read. The limit for players
and hosts together was checked only when a host arrived. A full node reported overload only for 500 ms after each refusal.

## Fix

The token is read first, and both limits apply to every join. At a limit, a player replaces the newest spectator, so that a
studio's own screen outlasts a flood. Without a spectator, the player uses a reserve. The gateway cannot tell who has a seat, so
while the reserve is in use it reports `overloaded`, and the primary refuses new seats. A closing connection holds no slot.

A node whose reserve is exhausted reports overload throughout, which stops the reconnect allowance. A spectator's refusal no
longer does, because one viewer could otherwise hold every question to its time limit.

Tests: `ConnectionAdmissionTest`, `SeatBudgetTest`.

## Cost

Hosts and players together are protected up to 97% of the connections instead of 98%.

## An evicted handshake

Found by a model's reading of the code, and shown on real processes with two event loops. All nodes were full, and surplus clients on slow links
kept dialing for 15 s. Each new connection evicted the oldest handshake, so a seated player on a 900 ms link could not rejoin, and
the slower player won after 8.1 s.

Only the accepting event loop reported the eviction. The primary took any other loop, even of its own node, for a node that accepts
joins. Now every loop of the port reports a refusal or an eviction. Test: `evictionOfAHandshakeIsAnOverloadOfEveryEventLoop`.

The cost: while every node evicts handshakes, a question that awaits a disconnected player can reach the wall-time limit.

## The probe of a full node

Found by a model tester of the new waits. `GET /v1/play` returned 503 at 95% of the connections, although the reserve admitted
seated players and [their waits ran](time-limit-without-a-fault.md). The SDK and a proxy that routes on that probe did not dial, and the
slower player won, verified. The probe now fails only when a seated player could not join. Test: `FullNodeIT`.

The cost: such a proxy keeps passing new players to a full node, which refuses them with 4002, and they dial again.
