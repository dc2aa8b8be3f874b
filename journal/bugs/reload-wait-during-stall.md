# A reloading page's wait ran out during a stall or an upgrade

- **Found by** a model tester of the waits.
- **Symptom.** A page reloaded, and every connection then stalled for 6 s. The room ruled after 4.5 s, for a slower player. During the upgrade
  from 0.3.0 it did so after 3 s, without a stall.
- **Cause.** The wait ran on a clock that ignores silence, so that the close of a shard's only page cannot stop it. And before protocol
  version 4, the gateway reported an unload as an ordinary end of the session.
- **Fix.** The wait stops while no client is heard and several owe a reply.
- **Fix for the upgrade.** An upgraded primary takes every ended session for a possible reload.
- **Tried and undone.** An upgraded gateway left the unload unreported, so that an old primary awaited a lost player. A model tester showed that
  the close of a shard's last pages then reached the time limit.
- **Still open during the upgrade.** The primary may run 0.3.0. And if the close crosses the prompt, the page is awaited but timed from the
  opening, because version 3 cannot carry `earlier_sessions`. The tester's case does that, so a first attempt at this fix seemed to fail.
- **Tests.** `ReloadTest`, where the crossed prompt is expected to fail.
