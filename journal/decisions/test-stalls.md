# Tests on a machine that stalls

A build machine can stop a process or an fsync for half a second. We read the tests with sockets or processes for what that would break,
and then ran them under `tools/stalls/run_with_stalls.py`.

| Found by | Problem | Change |
|---|---|---|
| Reading | `backup` failed if the control group had no leader at that instant | It waits up to 15 s |
| Reading | A test expected 404 for an unknown shard at once, but 503 is correct while the cached map is behind | It retries 503 |
| Reading | A test copied a running replica's directory, in which an election renames a file | It stops the replica first |
| Reading | After a leadership transfer, a stalled fsync could let the third member win | That test uses a 5 s election timeout |
| A run on two cores | The launcher hung at exit: `Process.onExit` waits by PID, and another process had received the PID of a stopped node | It waits only for a live node |
| Injected stalls | The warm-up's players were disconnected. One private replica had needed 4.9 s to recover, and they answer no ping while rooms are created; we did not establish which it was | They connect after both steps |

| Run | Stalls | Result |
|---|---|---|
| The Java tests, before (without the simulation) and after these changes | 153, 121 | Passed |
| The browser tests, twice each | 121 | Passed |
| Socket, Raft and warm-up tests, twice, with a stall every 1.2 s and one slow fsync in 40 | 138 | The warm-up failed once; it passed six runs after the change |
| The process tests, and three timing-sensitive browser tests six times each, at that rate | 136, 170 | Passed |

One margin stays below a stall. In the browser test of a delayed player, two taps are 500 ms apart in reaction time, so a
stall that begins in the roughly 50 ms between them could reverse their order. No run hit that.
