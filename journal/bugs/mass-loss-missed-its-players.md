# A mass loss missed some of its players

**Found by** a model tester on real processes. In each case one proxy reset or stalled many players, and a slower player won.

| The fastest player | Cause | Fix |
|---|---|---|
| Was their event loop's last connection of the shard | Only a report on the same stream covered a loss, and an empty stream closed at once | Losses and reports are kept by node. An empty stream stays open for 6.5 s |
| Had only their standby on the node that saw the mass loss | Only the last main connection was recorded | Every connection's end is recorded, in either order |
| Was in a room with `max_link_delay_ms: 14000` | Their connection was closed over 5 s after the others, and a report counted only once | The primary keeps each node's last report, which covers any silence that spans it |
| Was among the first of resets that lasted 1.6 s, between questions | The report waited for a heartbeat, and then had a time over 1 s later | A report covers the losses of a further 1.5 s |
| Lost their standby in it, and their main connection 1.8 s later, at its next ping | The standby's loss counted for only 1 s | It counts for a ping interval and a round trip, 5 s |

All five are one mistake: membership followed from how and when the primary heard of a close. It now follows from the node and the time of any lost connection.

The retained stream at first kept reporting its node's alarms, which marked answers of a healthy shard as disturbed (seed 9701649). The primary now ignores its status.

**Tests.** The four `massLossCovers` tests of `PresumedFaultTest`.

**Cost.** A player who vanishes just as their standby's node has a mass loss, or who is reset up to 2.5 s before one, is awaited with its players. If their shard has no other, that takes 44 s, which a tester saw with a crash 2 s before a harmless reset. The same margin saved the fastest player in two of that tester's runs, so it stays. An emptied stream sends six more heartbeats.
