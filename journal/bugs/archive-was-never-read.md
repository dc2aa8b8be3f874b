# The follower never read its archive

**Problem.** After an object of a continuous backup was deleted or corrupted, `archived_position` still advanced, so a host paid for events that no restore could return.
Expiry then deleted the older copy, which was the last restorable one.

| Option | Verdict |
|---|---|
| List the objects, and compare sizes or ETags | Cheap, but misses a flipped bit in a directory, and trusts the store's metadata |
| Read the whole point before each mark | A cycle would grow with the archive |
| Read each new object back, and the whole point periodically | Chosen |
| After damage, copy only the affected shards | A commit and its changes hold all shards, so only a damaged copy would gain |

A cycle now has five sequential requests to the store instead of three. A check is followed by a pause of 100 times its duration, at least 10 s and at most
a 24th of the history. Expiry follows only a check that passed.

- A check treats every failed read alike, so that a bad sector counts too. It reports damage after three failures, between which the store has answered a listing.
- A corrupt newest commit used to stop the follower for good. Deleting it could fork the log, if another follower had read it intact. So the follower skips its name, and starts new copies.
- A directory's reads usually come from the page cache, so they show a bad medium only once those pages are evicted.

**Limit.** A store that damages an object after the last read gives the follower the same observations as one that does not, until the next read.

**Tests.** `ArchiveWriterTest` deletes and corrupts every object of an archive in turn.
