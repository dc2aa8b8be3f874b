# The test of a primary without a quorum raced with a redirect

**Found by** a model developer, in three runs of the promise check on three busy cores.

**Cause.** The probe allowed only pings while its requests waited for their 503, which takes 3 s. At about the same time, the cut-off node sends a join that has no welcome
a `move` to the other replicas, and closes it. That is right, and shows no state of the room.

**Fix.** The probe allows `move` on that one connection. Any other frame there, and any frame but a ping elsewhere, still fails it.
