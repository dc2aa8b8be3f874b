# The last known issues of `recover` and of old files

| Symptom | Cause | Change | Test |
|---|---|---|---|
| `recover` succeeded, and the group had no leader | A leader had logged its own removal. It had the longest log, so it voted for nobody, and as no member it could not be elected | Without a leader, the holder of the best log becomes a member again. The simulated operator no longer stops removed nodes | `RecoveryPlanTest`, and 6,000 seeds of the recovery simulation |
| The same false success, for any other cause | The command awaited a leader only if the members changed | It awaits one for every changed group, and exits with 1 after 20 s | `RecoverCommandIT` covers the success |
| Players never got a ruling that was withheld at a recovery | The room refused every join at once | If its last question was withheld, a participant gets a welcome without a seat, the ruling at its release, and then `unknown_room` | `WithheldRulingTest` |
| `status` advised `confirm-disk` for an empty disk | It saw only that the replica waited | If the majority needs a replica in term 0, the advice names `recover` | `RecoverCommandIT` |
| `confirm-disk` blamed the cluster ID | That is how 0.4.0 rejects an unknown operator request | The command names the release | Run once against 0.4.0 |
| A foreign segment from before 0.4.0 passed, if it replaced one of the same name | Only names were listed | The list holds a checksum of each untagged record, and a segment must be a prefix | `SegmentedLogStorageTest` |
| So did a foreign snapshot of that age | An untagged snapshot was always accepted, because a leader can send one | It is tagged at the first start, or when it is copied | `ReplicaFilesTest` |

The last change has a cost. A node that goes back to 0.4.0, copies an untagged snapshot there, and is upgraded again exits with a message, and needs an empty disk.

## Two recoveries with one epoch

Two recoveries from copies of one disk have equal inputs and no message between them, so no rule gives them different epochs with certainty.
A wall clock was [rejected](../decisions/random-history-ids.md) for that. Only the probability can be chosen.

| Option | Probability | Verdict |
|---|---:|---|
| A step of up to 2^16, as before | 1 in 65,536 | |
| The lowest eighth of the epochs below 2^53 | 1 in 1,100,000 | Chosen. That range shrinks by 6% with each recovery, like that of the shard IDs |
| The same below 2^63 | 1 in 1,100,000,000 | `map_version` follows the epoch, and JavaScript would round it |

The figures are computed. The reset's term now also has a random offset of up to 5 × 10^8 in its epoch. A starting replica compares whole resets, so it
tells two with one epoch apart. A running replica used to admit every term of its own epoch, so one of the abandoned history could overwrite it.

| Option for a running replica | Verdict |
|---|---|
| Compare the resets once with each sender | Two copies of a disk have one node ID |
| Compare them for each new term | Drops the first message of every election in a recovered group |
| Compare them for a term more than 64 above the last compared one | Chosen. A history pays one dropped message in 64 terms |

The replica with the lower term then excludes itself and keeps its disk, as it does for another epoch. `EpochCollisionTest` covers that.
An overwrite now needs equal epochs and offsets within about 64 terms, plus the elections since: about 1 in 4 × 10^12.

**What remains is a limit.** The two recoveries have equal inputs and exchange no message, so any rule gives them equal results with some probability. With equal epochs,
whatever stores only the epoch cannot tell them apart: `map_version`, a watermark and a continuous backup. Each matters only if a disk or machine of the abandoned history is used again,
or if its archive follows the other history.

## Left open

- **A diverged store.** The comparison is a defense against unknown defects. Its only known trigger, the roster of 0.1.0, is fixed, and RocksDB's checksums find corruption.
- **The flag of a refused answer of 0.1.0.** It came from a token bucket in the primary's memory, so the stored evidence cannot restore it. A repair needs a merge
  among the replicas, like that of the roster.
- **A follower's heap.** The node exits, and nothing is lost. A fix must send each replica's budget to its primary.
- **Two flags after a failover.** In both, a second history gives the new primary the same observations: the old primary sent the prompt at once to another
  connection of that player on its own node, and crashed. Crediting the surviving gateway's later send time would let a cheater hide that interval.
  Only a commit before every hedged prompt, and a second one before a slow opening's prompts, would separate them. Both would lengthen the wait in the cases that are already slowest.
