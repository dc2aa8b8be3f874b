# Several shards on a large node

## Problem

A node led one shard, and a primary is serial: 11 to 13 µs for each player, of about 65 in a burst. By extrapolation, that limited a node to five or six cores.

## Measurements

One node on a quiet 32-core AMD EPYC VM holds 17,000 players, with its followers on other cores. A generator in C, without standbys, TLS or a history check,
answers 400 to 420 ms after each prompt. So the answers arrive as fast as the node wrote the prompts, and the p99 prompt lag plus the p99 service lag is the
time for which the burst waited for the node. Three runs of five rounds each; no ruling was missing.

| Cores | Shards | Prompt lag p99, ms | Service lag p99, ms | Their sum, ms | Speed, from the median sum | CPU for each player, µs |
|---|---|---|---|---|---|---|
| 2 | 1 | 299, 359, 314 | 212, 193, 267 | 511, 552, 581 | 1 | 57 to 66 |
| 4 | 1 | 144, 140, 124 | 132, 117, 155 | 276, 257, 279 | 2.0 | 63 to 72 |
| 8 | 1 | 91, 99, 105 | 101, 102, 106 | 192, 201, 211 | 2.7 | 65 to 66 |
| 8 | 2 | 78, 78, 78 | 114, 102, 78 | 192, 180, 156 | 3.1 | 71 to 80 |
| **8** | **4** | 63, 62, 60 | 67, 68, 76 | 130, 130, 136 | **4.2** | 69 to 70 |

The first guess was one shard for each four processors, from the serial share of the work. It gained little, because the average hides the phases: while
answers arrive, the primary's 6 µs compete only with a gateway's read, and not with its two writes.

## Decision

Up to four processors, a node leads one shard: [on two cores](load-balance.md), four shards cost a quarter more CPU time. Above that it leads one for each two
processors, up to 8. More than 8 cores were not measured.

Leaders and players are spread evenly, so the smallest node decides for all. The control group records that count once every member has reported, and 0.4.0 reports
none. An upgraded cluster therefore adds its shards after the last node's restart: three nodes with 8 processors went from 3 shards to 12 in a rolling upgrade from 0.4.0, without players. Existing rooms stay on their shards, and new ones fill the emptier.

| Alternative | Why not |
|---|---|
| Add shards when the existing ones fill | A host creates thousands of rooms in seconds, before anybody joins, and a room never moves |
| A count for each node | The player balancer and the leader balancer would both need weights. Clusters of equal machines gain nothing |
| Split one primary's rooms over threads | They share one log, so its apply step would stay serial |

A local cluster without `--server-cpus` now gives each node at most four processors, so that it keeps one shard for each node on any machine.
