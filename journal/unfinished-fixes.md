# Unfinished fixes

`experiments/unfinished-fixes/` has patches for some of the README's known issues. None has been through the whole test suite.
Apply one with `git apply -3`, and delete it when it lands.

| Patch | Addresses |
|---|---|
| `removal-replay.patch` | A gateway's replay that undoes a removal |
| `second-tab.patch` | A second tab during an outage |
| `drained-node-join.patch` | `/play` on a drained node |
