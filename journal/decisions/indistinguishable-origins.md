# Founders and old files: what a node cannot know

Release 0.4.0 listed three cases as known issues. The first two are fixed wherever the information exists. In what remains, a second history
gives the node the same observations and needs the opposite result.

**Emptied founders that no member reaches.** The control members now [send heartbeats](../bugs/second-founding.md) to each removed founder's last address.
Suppose that all founders start with empty disks, their seeds name only each other, and no member's message arrives before they found: they have other
addresses, a firewall or partition is in the way, or every control member is down. Their disks, settings and messages then equal those of the first start
of this cluster, in which they must found. A longer wait only moves the bound. Only an input that differs between the two starts separates
them: a seed outside the founders, which is supported, or a one-time format command, which would add a step to every installation.
A single founder at first did not wait, for a faster start. That was [a cost choice](review-of-replaced-tests-and-limits.md), so it now waits too.

Two things now narrow it:

- **The age of the keys.** A first start usually follows `cluster init` within minutes, and emptied founders have old keys. So founders wait one second for each minute since `ca.crt` was written,
  up to a minute. That covers a member's DNS cache of 30 s, an election and a short partition. A late first start, or a deliberate reset, takes up to a minute longer. A fresh copy of the keys still waits 2 s.
- **A later contact.** While a node of another cluster with the same authority dials a node, that node answers 503 in place of 404 for a room, show or feed. It does not stop:
  the second cluster may be the one that the operator wants, and may already hold rulings.

Tests: `FoundingDelayTest`, `NodeStartIT.emptyFounderWithOldKeysWaitsForAnExistingCluster`, `OtherClusterTest`, `HandshakeTest`.

These inputs need no new step either, and were rejected:

| Input | Why not |
|---|---|
| The control replica's watermark, which names the cluster | It outlasts no reboot or container, so it covers only a partition or a stopped control group on running machines. A deliberate reset with the same keys would need a new step |
| A marker beside the configuration | The systemd unit and the chart mount that directory read-only, and a new machine gets a fresh copy |
| A cluster tag in each room ID, so that no 404 is false | Clients parse 16 digits. A marker and a tag of 15 bits leave 60 random ones, so a shard with a million rooms would repeat an ID once in 2 million times (computed). Feeds and lists would still be empty |

**A foreign file from before 0.4.0.** A replica now [lists its untagged log segments](../bugs/foreign-log-file.md) at its first start, and refuses any other later.
A file that was exchanged before that start has no owner tag. Clusters with equal node IDs write such files with equal names, terms and
member lists, and their other records are arbitrary user data. So the same bytes could be the node's own. Refusing untagged files would refuse the data of 0.1.0 to 0.3.0.
A later exchange of a listed segment or an untagged snapshot [is detected](../bugs/last-recovery-issues.md).

**Players and flags that an earlier upgrade dropped.** Releases 0.2.0 and 0.3.0 [dropped a flag](../bugs/flag-of-first-release.md) of refused answers, and
[players](../bugs/roster-merge.md) whom no snapshot listed. A store without the value equals one that never had it, and the log that held it is compacted. If another replica still has the flag, a repair is possible, so that difference stays a known issue.
No ranking or ruling depends on either.

**Not a limit of this kind.** A diverged store can take days to detect, because the [comparison](replica-digest.md) reads at most 1 MiB at a time. A faster scan could find it, so it stays a known issue.

## The founders' wait did not help

`DrainedFoundersIT` failed once with a single founder: the emptied founder formed a second cluster, and answered 404 for an existing room. We first blamed a load average of 70, but it
then failed 3 of 10 runs at a load of under 10.

A member's heartbeat only suggested a contact for the founder's next search for a control leader. A single founder elects itself at once, and then never searches. So a heartbeat
helped only if it arrived before that election, and the wait of 2 s changed nothing. A node without a map now asks the sender at once. The test then passed 14 of 14 runs.
