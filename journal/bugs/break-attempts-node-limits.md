# Attempts to break the fixes of limits, keys, disks and clients

A model tester ran these variations on real processes at 27178817, most of them once. The loads were smaller than those that first
exhausted a node's memory or descriptors, so they check behavior, not those bounds.

| Fix | Run | Result |
|---|---|---|
| [Field names](unknown-field-names.md) | New names of 3,000 characters in nested objects, joins and host requests | No stall |
| [Unsent output](uncharged-unsent-output.md), [connection limit](seated-player-at-connection-limit.md) | 1,425 spectators filled a follower with 96 MiB and stopped reading; 30 large prompts; no TLS | All were closed. A new player joined and won each question; health checks passed |
| [Prompt copies](../decisions/prompt-copies.md) | 601 joins into an open question, and again during a failover | Each got the whole prompt |
| [Pages](../decisions/pages-in-progress.md) | 3,000 reads each of events, question lists, certificates and rulings on 256 MiB; feeds with six limits past the budget | No exit, and equal pages. 24 lists of 1 MB were unfinished at the 30 s timeout |
| [Peer port](peer-port-handshakes.md) | 800 idle or partial handshakes, renewed during a peer's restart and a second peer's crash | The peer rejoined, and a question was ruled |
| [Invalid key file](revocation-in-invalid-key-file.md) | Not reached; see [the earlier attempts](semicolon-revokes-api-key.md) | |
| [Key at dispatch](key-checked-at-dispatch.md) | Key removed or made read-only during chunked, `100-continue`, large and `DELETE` bodies | 401 or 403 |
| [Stamp key](stamp-key-check.md) | A founder restarted with another key, also while its peers were paused | It exited |
| [Key order](signing-key-order.md) | Each list reversed alone on one node | A risk for token and signing keys, none for API keys |
| [Certificate chain](truncated-certificate-chain.md) | 12 damaged files and 3 valid layouts | The damaged ones were refused and reported, the valid ones accepted |
| [Hung disk](hung-disk.md) | All writes hung, with SIGTERM or with recovery after 18 s | Exit 70, or no exit after the recovery; writes continued |
| | Only writes of store tables set to hang, for over 36 s | Rulings continued, but with no risk and no exit. **Led to [a hung snapshot](hung-snapshot-save.md)** |
| [Handover](slow-disk-handover.md) | A node restarted with fsyncs of 400 ms | One election in 45 s |
| [Elections](election-on-slow-disks.md) | Fsyncs of 700 and 1,200 ms, and SIGTERM of the third node | Correct rulings in about 5 s. Many writes got the documented 503 after 3 s |
| [Store reads](store-access-on-shared-threads.md) | Reads of 3 s under a join, local read, repeated opening and void | Another shard's pings were on time |
| [Log gap](log-gap-at-start.md) | One segment deleted or emptied; all segments, snapshots or store deleted | Exit 70 for the first two; otherwise 513 equal rulings |
| [Log pipe](blocked-log-output.md) | Start, SIGTERM and full disk with a full pipe; a closed pipe | Rulings continued; exits took 2.4 s |
| [Restart](restart-with-one-replica-down.md) | Three restarts in turn, by SIGTERM and SIGKILL, with one node down | Equal rulings |
| [SIGTERM](draining-primary-holds-question.md) | All players on the primary; before the opening; of a follower; with one node down | Correct winner within 8 s of the cutoff |
| [Leave](leave-during-failover.md) | Leave and rejoin during SIGKILL, SIGTERM and a pause of both followers | Correct seats, no wait |
| [Long polls](long-poll-connections.md), [host client's close](host-client-close-race.md) | A ban beside 1,500 feed polls; 450 calls of five kinds around `close()`, also in a callback | 19 ms; all completed |
| [Player client's close](java-close-in-listener.md) | Leave and close, in a listener and from another thread, on Netty and OkHttp | **Found [a discarded leave](java-close-discards-leave.md).** All variations pass with its fix |
| [Prompt depth](bulk-prompt-depth.md) | Arrays and objects of 32, 33 and 2,000 levels, single and bulk | Only 32 accepted |
| [Deleted room](fencing-token-of-deleted-room.md) | Each node, an old token, five client writes | 410; a repeated deletion succeeds. The bulk route still returns the shard's token |
| [`Retry-After`](retry-after-for-each-url.md) | The stopped node first or second; one URL | At least 1 s |
| [Absolute target](absolute-request-target.md) | 12 targets, pipelined, with an uppercase scheme or a wrong key | Statuses as in origin form; 401 where a key is needed |
