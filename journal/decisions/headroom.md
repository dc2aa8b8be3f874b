# Headroom for a lost machine or zone

## Problem

With 15,000 players on each of four nodes and an open-file limit of 20,000, one kill left 100 questions without a winner. The three survivors
could hold 54,720 of the 60,000 players, and `status` had reported no risk.

## Decision

Each heartbeat states the node's limit of players. `status` reports a risk if the connected players exceed the limits that remain without the largest machine,
or the largest zone. Standbys do not count: a full node already closed the newest standby for each joining player, which the runs below confirm.

Refusing new players at that point was rejected. It would turn away paying players for a failure that may never come, and an operator can add a node in a minute.

The sum is a lower bound on the trouble. A player knows only some endpoints, so a large cluster that is nearly full can refuse a player while a distant node has room.

## Measurements

`node_loss_30k`, scaled down: four nodes with an open-file limit of 2,000, so 1,413 players each, and default clients, whose standbys fill the rest.
One node is killed for 25 s in round 2. One run each; both passed the history check, without a ruling at the wall-time limit.

| Players | `status` before the kill | Wait in the killed node's rooms, p50 / p99 | Reconnections |
|---|---|---|---|
| 4,000 | Nothing is at risk | 1.3 / 4.7 s | 1,047 |
| 4,640 | "the other nodes could hold only 4,239 of the 4,640" | 29.8 / 51.2 s, until the node was back | 27,555 |

A cluster without room for the standbys pays for that even without a failure: a room whose vanished player had none waited up to 11.6 s. `status` does not report that.
