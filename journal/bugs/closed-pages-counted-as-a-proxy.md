# Two closed pages counted as a proxy's stop

- **Found by:** A model tester of small games, on real processes.
- **Symptom:** Two pages that closed within 500 ms held a question for 17 s instead of 5, or for 50 s if a restart followed. If they were
  the shard's last, it had no winner.
- **Cause:** A browser closes with 1001, [like a proxy](proxy-going-away.md), so the primary had to guess from the number of closes.
- **Fix:** The SDK closes with 4005 on `pagehide`. A page that returns from the back/forward cache reconnects with its session.
  Chromium sent 4005 for a closed tab, a reload and a navigation.
- **Tests:** `pagehide closes with 4005…` in `sessions.test.js`, and `pages that close together leave a winner` in `sessions.spec.js`.
  On real processes, two closes took 5.1 s.
- **A mistake:** At first this took away a reloading page's minimum wait of 4.6 s. A model tester of the waits showed that a reload on a
  900 ms link then lost with 300 ms against 900 ms. The close now has the reason `unload`, which keeps that wait
  (`CloseCauseTest.pagesThatAreUnloadedTogetherAreAwaitedForOneJoin`).
- **Still open:** The SDK of 0.3.0 sends 1001, and so did Firefox in all three cases. A frame from `beforeunload` reached the node before
  Firefox's reloads and navigations, but not before a closed tab, and that event can be cancelled. So it was not used at first.
- **Still open during the upgrade:** A node of 0.3.0 cannot read `MarkSessionEnd`, so a new primary takes closed pages for players whom the
  failover disconnected, and awaits them for up to 50 s. The only record that could carry the fact marks the player as away, which would drop a
  reloading player from the question. Not extending the wait would bring back [a wrong winner](slow-proxy-after-node-fault.md).

## Firefox

- **Fix:** On `beforeunload` the SDK sends a frame, and the node takes a 1001 within 2 s for that page's unload. A cancelled unload changes nothing else.
  The frame is a `pong` with a new field: nodes of 0.3.0 answer an unknown type with an `error`, which makes the SDK stop resending its answer.
- **Tests:** The browser test now also runs in Firefox, for a navigation and a closed tab. Playwright skips `beforeunload` at a close unless asked,
  which may explain the earlier observation.
- **Cost:** A proxy's 1001 within 2 s after a cancelled unload gets only the 4.6 s of a reload.
