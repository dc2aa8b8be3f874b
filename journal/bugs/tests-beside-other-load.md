# Two tests that failed beside other load

CI failed `StorageScaleIT` and `OverloadIT` once each while other jobs used the machine. Their output was not kept, so the causes
are inferred. Each row is one run; those with busy loops had 4 cores. No limit, timing or workload changed.

| `StorageScaleIT` | Read p50 | Read p99 (limit 10 ms) | Bytes for each answer (limit 48) |
|---|---|---|---|
| In CI | 1.9 ms | 4.0 ms | 35.8 |
| One busy loop on each core | 3.4 ms | **14.5 ms** | 43.5 |

The test times reads by the wall clock, which includes waiting for a core. CI already runs it alone, but cannot exclude other jobs.

| `OverloadIT` | Longest wait for a ruling | Result |
|---|---|---|
| In CI, beside other tasks | 24 s | Passed |
| 2 busy loops on the nodes' core, and a build on two others | 47 s | Passed |
| 6 busy loops on the nodes' core | 38 s | Passed |
| 16 there, and 2 on each other core | | The generator ran out of its 20,000 file descriptors. Stopped unchecked after 7 minutes |

Its three nodes are pinned to one core, so they cannot avoid another task there. CI now runs it alone, which costs about 2 minutes.
That removes one source of load, but the original failure was not reproduced, and a fault of the product is not excluded.
