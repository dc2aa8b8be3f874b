# Slow disks

## Problem

With 1.3 s for each fsync on all nodes, every write got 503 although it took effect, and `status` was healthy. A test of the fix
then found a second fault by accident: its disks became slow during a leader handover, and no election ended in 90 s.

## Writes

An attempt was abandoned after 1.2 s, so that a paused primary could not hold a request. A longer timeout would have delayed
every failover. An overdue command now stays pending while the other replicas are tried, and its late reply counts. The
request's limit of 3 s remains. `status` reports a disk whose log writes take over 500 ms twice in a row.

## Elections

| Cause | Change |
|---|---|
| A voter stored the term and then the vote, with two fsyncs each: 5.2 s. A vote lives for 3 s, and [recovery](replica-recovery.md) relies on that bound | One write stores both |
| The vote timeout starts before the candidate's own write, and backed off to at most 4.8 s | It adds two to four times the duration of the last write |
| Timer tasks waited for one group's lock on threads that all groups share, so a healthy shard lost its leader too | Such tasks run on a pool |

The changes were not measured apart. After a kill, all groups had leaders again in 12.0, 13.8 and 13.8 s (`SlowDiskIT`). By the
same arithmetic, elections still fail once an fsync takes twice the election timeout. Overwriting the vote in place would double
that bound, but needs a new file format; an operator can raise `cluster.election_timeout_ms` instead.
