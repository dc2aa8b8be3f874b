# Permits for dialing a standby

## Problem

With 250,000 TLS players on separate machines, the loss of a zone left every machine saturated for over 200 s. Two thirds of the players had lost a
connection, and dialed a standby within 10 s. A handshake and join take 1.25 ms, so that is a core's whole time. A dial that failed on a saturated or full node was repeated after 0.5 s.

## Options

| Option | Verdict |
|---|---|
| The handshake queue serves standbys last | A browser's ClientHello cannot say that it is a standby's |
| A longer fixed delay in the clients | A small cluster would lack standbys for no reason, and a slow one would still saturate |
| The welcome states a delay | A player who loses only the standby gets no new welcome |
| A frame invites each dial | Replaces the clients' whole policy, and costs two segments |
| **Pings on the main connection carry a permit** | Chosen. It needs no further frame, and the gateway knows who lacks a standby |

A loop with over 1,000 players grants 200 permits a second. It grants none while it has queued prompts, delays joins or is saturated.
It takes its own load for that of the dialed node. A connection's unused permits are 8 s apart at first, doubling up to 5 minutes, so clients
without standbys use up few. The clients' own delays still apply.

## Measurements

`cuvette_250k` scaled to 15,000 TLS players, on three nodes that share one core, with rounds 15 s apart. One node is killed 0.4 s into round 2.
One run each, on a busy host; both passed the history check, and both exceeded the generator's validity limit. Times are p99 in seconds.

| | Prompt lag, rounds 1 to 4 | Ruling wait, rounds 1 to 4 | Joins with standbys |
|---|---|---|---|
| Without permits | 3.3, 4.2, 19.7, 5.9 | 3.3, 31.3, 2.8, 2.4 | 70 s |
| With permits | 2.3, 3.3, 7.7, 1.8 | 3.1, 21.5, 11.7, 2.2 | 90 s |

## Cost

7,800 players on a loop need 39 s to get their standbys. Until then, a player who vanishes is awaited for 11 s, as in round 3 above.
A single lost standby is replaced up to 4 s later, at the next ping.

## What remains

[Later changes](order-of-work-in-an-overload.md#changes) let a permit name the node, replace the client's delay, and follow the dials' outcomes.

On separate machines, the generators no longer ran out of file descriptors, and a run with a killed zone and 125,000 players finished. Its machines still stayed
saturated for over 40 s. The rate now [falls after an overload](reconnect-storms.md#design). Permits do not limit the dials of main connections, nor those that follow a `move`.
