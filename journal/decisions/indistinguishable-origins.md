# Founders and old files: what a node cannot know

Release 0.4.0 listed three cases as known issues. The first two are fixed wherever the information exists. In what remains, a second history
gives the node the same observations and needs the opposite result.

**Emptied founders that no member reaches.** The control members now [send heartbeats](../second-founding.md) to each removed founder's last address.
Suppose that all founders start with empty disks, their seeds name only each other, and no member's message arrives before they found: they have other
addresses, a firewall or partition is in the way, or every control member is down. Their disks, settings and messages then equal those of the first start
of this cluster, in which they must found. A longer wait only moves the bound. Only an input that differs between the two starts separates
them: a seed outside the founders, which is supported, or a one-time format command, which would add a step to every installation.
A single founder does not wait for messages at all, which keeps the start of a development cluster fast; it needs such a seed.

**A foreign file from before 0.4.0.** A replica now [lists its untagged log segments](../foreign-log-file.md) at its first start, and refuses any other later.
A file that was exchanged before that start, or in place of a listed one, has no owner tag. Clusters with equal node IDs write such files with equal names, terms and
member lists, and their other records are arbitrary user data. So the same bytes could be the node's own. A checksum of each listed segment would
detect the second case, but Raft may truncate and extend that segment, so it was not built; the next snapshots delete the segment.
An untagged snapshot cannot be listed, because a leader that was upgraded later may send one at any time. Refusing untagged files would refuse the data of 0.1.0 to 0.3.0.

**Players and flags that an earlier upgrade dropped.** Releases 0.2.0 and 0.3.0 [dropped a flag](../flag-of-first-release.md) of refused answers, and
[players](../roster-merge.md) whom no snapshot listed. A store without the value equals one that never had it, and the log that held it is compacted. Another replica may still have the flag, so nodes can differ in it.
No ranking or ruling depends on either.

**Not a limit of this kind.** A diverged store can take days to detect, because the [comparison](../replica-digest.md) reads 64 KiB at a time. A faster scan could find it, so it stays a known issue.
