# Logs of release 0.3.0 replay to the same bytes

**Problem.** A fix that changes a logged record's effect makes replicas diverge in an upgrade. The stored fixture has one short
history, and its test compares responses, not bytes.

**Method.** `tools/log-fixture` runs the primary and gateways of 0.3.0, from its jars, under random requests, answers, held commits,
failovers and restores. It saves each entry with its records' effects and a checksum of the whole store. `ReleasedLogTest` replays that
without snapshots, with one after each entry, and with a restart after each. The fixture has all 26 record types that 0.3.0 writes. The store is
the one on the heap, and the tool itself assembles the logs of restored shards. Real processes would give too few pipelined records.

| Log | Replayed by | Histories | Differences |
|---|---|---|---|
| Of 0.3.0, with 461,379 records | 5591674f | 2,000 | 0 |
| Of 5591674f at protocol versions 2 and 3, as during an upgrade; run by hand | 0.3.0 | 800 | 0 |

Release 0.3.0 threw in 304 and 143 of them, always for [two early disqualifications](../bugs/two-early-disqualifications.md), which ends the
comparison of that history. So that bug can still stop a node of 0.3.0 under an upgraded primary.

**Sensitivity.** The committed 64 histories detect each of nine changes to the state machine, in late winners, successors' flags,
erasure, retention, the roster, restored rooms and the time limit. The first workload missed those in late winners, because timely pongs
disproved its late answers.
