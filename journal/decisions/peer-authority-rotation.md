# Rotating the peer authority

## Problem

The manual told operators to replace the authority after a leak, but that needed all nodes stopped. A node read only the first
certificate of `ca.crt`, so with two authorities in that file it could not rejoin.

## Options

Only the last was built.

| Option | Restarts of each node | Assessment |
|---|---|---|
| Reload the files while running | 0 | Established connections and TLS session tickets outlive a change of trust. Retiring a leaked key would need code that finds and ends both, in the transport's data path |
| Cross-sign the two authorities | 2 | The step that retires the old authority stays. Nodes would need certificate chains, and the old key must still exist |
| Trust both, change the issuer, trust one | 3 | A restart already hands over leadership and players, and it ends every connection and ticket |

## Decision

`cluster authority` edits the files for each step, and refuses a step out of order. It cannot know whether the nodes have
restarted, so it prints the fingerprints that each node logs at its start. `status` does not report them.

Both authorities have the same subject name, so the issuer is found by its key, not by its name or its position in `ca.crt`.

`AuthorityRotationTest` connects all 12 ordered pairs of the four states: exactly those that are one step apart succeed.
`AuthorityRotationIT` runs the nine restarts of a three-node cluster under the load generator's checker.
