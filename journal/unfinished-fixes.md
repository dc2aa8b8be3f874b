# Unfinished fixes

`experiments/unfinished-fixes/` has patches for some of the README's known issues. None has been through the whole test suite.
Apply one with `git apply -3`, and delete it when it lands.

| Patch | Addresses |
|---|---|
| `membership.patch` | A second founding, a wrong `stamp_key`, a duplicate node ID, an early protocol raise, a forgotten drain, cut-off followers, elections with a slow disk, replica deletion after `recover`, blocked log output. Its risk for a refused duplicate probably keeps the duplicate's test from starting |
| `removal-replay.patch` | A gateway's replay that undoes a removal |
| `second-tab.patch` | A second tab during an outage |
| `drained-node-join.patch` | `/play` on a drained node |
