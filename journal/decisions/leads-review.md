# The unreproduced leads of release 0.3.0

Model testers of 0.3.0 left suspicions and untested promises. A model that wrote none of the fixes went through them. Trials ran once, on real
processes of c88d0081 unless stated otherwise.

## Tried

| Lead | Result |
|---|---|
| Long polls share the primary's limit with writes | [Fixed](../bugs/long-polls-block-writes.md) |
| A negative round trip throws | [Fixed](../bugs/negative-round-trip.md) |
| A kill during a replica's deletion, then its reassignment | Reproduced, and [fixed](../bugs/kill-during-replica-deletion.md) |
| A higher election timeout does not help a handover on slow disks | With 3 s and every fsync at 600 ms, the handover at SIGTERM timed out, and one write took 7.6 s. Lifting the 1 s cap of that timeout gave 7.3 s, because the election took 6 s, so the change was dropped. No write failed, and no promise bounds this delay |
| A read-only key delays an erasure with a checkpoint | It does, for as long as it reads. The manual says so, the gauge stayed at 1, and the erasure followed the last read |
| `verify` accepts unknown fields | It does, and prints only checked ones |
| A failover interrupts a ban, removal, close or judgement | In process: the seats were released, and the `outcome` frames arrived |
| The SDK of 0.2.0 loses on 900 ms links and saturated cores | 6 of 1,200, then 0 of 480. The four sampled were `excessive_delay`: the test's link delays no control pong, so its 900 ms count as time that the client held the prompt |
| Missing rulings in a room of 1,100; pauses over TLS | 9 pauses of 0.4 to 8 s: right winners, and every player ranked and told |
| A pause under 500 ms causes no election | 15 pauses of 450 ms changed no shard's vote |
| Torn writes | Garbage after the end of every log, also behind a gap, changed none of 230 rulings. No real power loss |
| Token claims; published keys in a rotation; key files behind a symbolic link; authority rotation with `node.crt` | As documented |
| A feed consumer during growth from 3 to 5 nodes | Each of 229 rulings once |
| The Java host client behind nginx, with a pause and a kill | 490 rooms without an error or a repeated judgement |
| A hidden, frozen Chromium tab | After 1, 4 and 15 s, the reaction included the freeze, and was ranked |
| Wall clock steps on nodes; kills during snapshot copies | An earlier model tester ran both; not repeated |

## Covered by other entries

| Lead | Entry |
|---|---|
| `recover`: a deleted last copy, accumulating overrides, a partial effect | [Two phases](../bugs/recover-in-two-phases.md), [the map](../bugs/map-fork-after-recover.md) |
| A duplicate node ID; a wiped majority; proving a disk current | [Node IDs](../bugs/duplicate-node-id.md), [wiped disks](../bugs/wiped-majority.md), [restarts](../bugs/restart-with-one-replica-down.md) |
| A successor without contact; `markCaughtUp` against the rule | By reading: `SuccessorSelector` requires a replicating node, and `markCaughtUp` follows the rule |
| Three replicas after a restore; a ReadIndex counted twice; a cancelled copier | [Replicas](../bugs/restored-shard-replica-count.md), [reads](../bugs/read-quorum-during-move.md), [copies](../bugs/snapshot-download.md) |
| Retention at a close; a delayed close; a node's own retry | [Retention](../bugs/retention-races.md), [fences](../bugs/removal-after-invitation.md), [retries](../bugs/repeated-writes.md) |
| An outcome without its late winners; an erased late winner | [Torn reads](../bugs/torn-reads.md); [open](../bugs/erased-late-winner.md) |
| A backup across the upgrade; two restores | [Backups](../bugs/backup-at-end-of-upgrade.md), [forks](../bugs/feed-across-forked-histories.md), [consumers](../bugs/consumer-across-two-restores.md) |
| `openQuestions` outlasts its timeout; close code 1001; TCP_NODELAY; proxy resets | [Openings](../bugs/bulk-opening-timeout.md), [1001](../bugs/proxy-going-away.md), [OkHttp](../bugs/okhttp-no-delay.md), [resets](../bugs/repeated-proxy-resets.md) |
| Blocked output at a fatal error; floods of reads; unknown field names; batched reads | [Output](../bugs/blocked-log-output.md), [pages](pages-in-progress.md), [names](../bugs/unknown-field-names.md), [spikes](../bugs/pause-hides-spike.md) |

## Not tried

- More table files than the descriptor reserve. That takes gigabytes and a low open-file limit; the systemd unit's limit reserves about 42,000.
- A snapshot's buffer outside the heap budget, real device sleep, and soaks of hours.
