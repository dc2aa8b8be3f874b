# The baseline

The tag `baseline`, commit `ab31a563f443c9d427d6908ccf4398d465057c4f`, is the first commit that does the whole job.
[baseline-report.json](baseline-report.json) is its report for `burst_mixed_62k` on 8 nodes and 16 cores. The tagged
checkout ran `cluster start --nodes 8 --server-cpus 0-15`, and the generator of `4a65acd` ran
`load --cluster ... --server-cpus 0-15`, so both columns use the same generator.

| `burst_mixed_62k`, one run each | `baseline` | `4a65acd` |
|---|---|---|
| Service lag p50 / p99, ms | 39 / 794 | 16 / 331 |
| Service lag p99 by round, ms | 994 816 556 360 261 250 260 277 | 265 323 111 327 254 554 293 95 |
| Prompt lag p50 / p99, ms | 155 / 539 | 95 / 270 |
| Receipt lag p50 / p99, ms | 164 / 992 | 398 / 560 |
| Ruling wait mean / p50, ms | 379 / 309 | 325 / 164 |
| Oracle wait mean / p50, ms | 198 / 85 | 202 / 86 |
| Answers in the peak 300 ms | 54,394 | 57,647 |
| Server CPU for each answer, µs | 541 | 412 |
| Generator lag p99, ms | 9.2 | 14.4 (invalid) |
| Violations, wrong winners, eligible answers refused | 0 | 0 |

The 32-core VM was running other work (load average 17 at the start), and the late rounds do not separate the two.

## `burst_fiber_62k`, alternating on an otherwise idle VM

Service lag p99 in ms, with the generator's own p99 lag in parentheses. The host took a large share of the VM's CPU
during repeat 2 and the C server's repeat 3.

| System | Repeat 1 | Repeat 2 | Repeat 3 |
|---|---|---|---|
| `4d1c3f1` | 147 (6.5) | 1,507 (88) | 186 (8.6) |
| C | 96 (9.9) | 516 (182) | 433 (159) |
| Socket.IO | 281 (6.2) | 496 (95) | 274 (6.3) |
| `baseline` | 499 (27) | 1,351 (80) | 447 (5.0) |
