# Protocol 5 and format 5 changed after their release

**Found by** a review of the difference between release 0.5.0 and the work that followed it, which had assumed that version 5 was unpublished.

**How it would have shown.** A node of 0.5.0 halts at the time prefix of each new log entry, and closes its stream at a new message. The new code could not open
a data directory of 0.5.0, or read one of its ruling headers.

| Kind | Cases | Fix |
|---|---|---|
| New records, requests and messages at version 5 | Shows, scoring, join codes, messages, actors, entry times, `MarkRejoin`, `ReportFirstPrompt`, `ReportFanOut`, `ExtendedTimeouts`, key revocation | They need version 6 |
| No version at all | `StandbyState`, a show's partition, and the settings inside a bulk opening with a reveal time | The same |
| Changed bytes | `Probe` and `ReportLiveness` had lost `question`. `JudgedAnswer` had a byte after its marker. A ruling header had a margin. A boolean had become a mask | Version 5 has its bytes back. A second marker starts the fields of version 6 |
| Changed effects of logged records | A ruling stored its margin and `lastWithheld`. An erasure reserved the player's ID. A late winner had a tolerance of 34 ms instead of 20 ms | The record states the version: `CloseEvidence.sinceVersion6`, and a new erasure tag |
| Changed comparison of replicas | The store digest covered withheld rulings, so mixed replicas would have disagreed | A leader names that range only at version 6 |
| Changed replica file | `untagged-segments-v1` held an object instead of a list | A new file name. The old list is checked once, and kept for a rollback |

**Tests.** `ReleasedLogTest` replays logs from the jars of 0.5.0, and `StoredFormatIT` opens its directory and backup. `CodecUpgradeIT` passes random values of every record type
between the two releases' codecs. `Release5RollingUpgradeIT` upgrades under load while that release's clients play. The earlier fixtures named 0.5.0 came from unreleased code, and so could not fail.

**Cost.** One more byte in each new ruling, in each disturbed answer, and in each probe and liveness report.
