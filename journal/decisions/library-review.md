# What we assume of Netty, RocksDB and Firefox

These findings come from reading, not from failures. [raft-library-review.md](raft-library-review.md) covers SOFAJRaft.

## Netty 4.2.21

Read: the source jars of the transport, Unix socket and HTTP modules. For epoll, the bytecode of 4.2.21 and the source of
an earlier 4.2 commit. `SslHandler`, `IdleStateHandler` and the native C code were not read.

| Assumption | Finding |
|---|---|
| `runIo` runs once in each iteration, before the tasks | True. Tasks may then run for up to 1 s, so long work must be sliced |
| The select strategy runs before each poll, and its count is processed without another poll | True for epoll and NIO |
| Polls are level-triggered | True for sockets; `EPOLLET` is used only for the loop's own descriptors |
| One event empties a socket | Reading ends at a short read or after 16 reads |
| `Socket.send` returns 0 for a full buffer, and throws only `IOException` | **Mismatch.** `ENOTCONN` becomes the unchecked `NotYetConnectedException`, which would have halted the node. `FrameWriter` now closes the connection. We know no trigger |
| A failure in `runIo` halts the node | Only in our part. The I/O handler logs its own exceptions and sleeps for 1 s. A failed non-blocking poll does not advance `DrainTracker` |
| `HttpServerCodec` limits pipelining | It throws above 128 unanswered requests. Our host client sends at most 64 |
| A channel can move to another loop | True: registration clears each handler's cached executor |

## RocksDB 11.8.1

Read: the Java source jar, and the checkpoint code in C++ at commits other than the release's tag.

| Assumption | Finding |
|---|---|
| A checkpoint holds writes made without a write-ahead log | True: the binding passes the default threshold, which always flushes. `RocksStoreTest` shows it on 11.8.1 |
| A failed flush fails the checkpoint | True, as a `RocksDBException`, which halts the node |
| Table files are hard-linked | True, with a fallback to copying. Our own load has no fallback |
| The target directory must not exist | True; hence the staging directory |
| `close` may be repeated | True. It ignores errors, which is harmless for a working copy that is never reopened |
| `close` is safe during another call | No, it frees the native object at once. `lifecycleLock` excludes that |

## Reading a log entry during its truncation

SOFAJRaft's `LogManagerImpl.getEntry` checks the index, releases its lock, reads, and treats a missing entry as
corruption. That halts a healthy node.

| Option | Result |
|---|---|
| Hold the library's lock across the read | Not built: appends would wait for a lagging follower's disk reads |
| Keep deleted segments open until the next truncation | The first fix. It cost 8 MB of disk, and covered neither a reader that stalls across two truncations nor a suffix truncation or reset |
| **A second lock, held from the check to the read** | `LockingLogManager`. A truncation waits only for reads that have begun, because later ones see the narrowed range |

The library constructs its log manager in a private method, so `RaftNode` replaces it in the one callback before its
initialization. `LockingLogManagerTest` suspends a reader in that window, and shows that the library's own manager fails
for all three kinds of truncation. In a running node we found a path only for the prefix case: a leader's step-down waits
for its replicators' locks, and so for their reads.

Reads also went through the segment's `FileChannel`, which closes for every thread when one reader is interrupted. A
node's shutdown interrupts the control thread, which reads the last term. Reads now use `RandomAccessFile`.

That fix first shared one descriptor between the reader and the channel. `FileChannel.truncate` saves and restores the file
pointer, so a concurrent read got other bytes. In a random fault run on five nodes, a deposed leader then halted on an intact
log. The reader has its own descriptor now, and `LogSegmentTest` reproduces the race.

## Firefox with `resistFingerprinting`

`nsRFPService::TimerResolution` returns the larger of 16.667 ms and a preference, not the 100 ms that MDN gives. But
jitter rounds each timestamp up or down around a random midpoint, so the difference of two can be wrong by 33.3 ms,
which exceeds the server's 20 ms tolerance. The round trip adds to the tolerance. Calculated, not measured, and without
the browser's own delays: at most 1.7% of answers are refused with a round trip of 0, 0.26% at 5 ms, and none from
13.4 ms. The tolerance is part of the protocol, so it stays, and the SDK's page lists the limit.
