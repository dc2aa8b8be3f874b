# `/play` waited for the cut-off node that had served it

- **Source.** The README's known issues, which name no finder.
- **Cause.** Before its first welcome, the page knows one endpoint. Only a draining or overloaded node named others.
- **Fix.** A node that cannot reach the primary also sends `move` before it closes such a connection. No cost.
- **Test.** "a player page from a node without a primary dials the other nodes" in `outages.spec.js`.
