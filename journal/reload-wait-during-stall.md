# A reloading page's wait ran out during a stall or an upgrade

- **Found by** a model tester of the waits.
- **Symptom.** A page reloaded, and every connection then stalled for 6 s. The room ruled after 4.5 s, for a slower player. During the upgrade
  from 0.3.0 it did so after 3 s, without a stall.
- **Cause.** The wait ran on a clock that ignores silence, so that the close of a shard's only page cannot stop it. And before protocol
  version 4, the gateway reported an unload as an ordinary end of the session.
- **Fix.** The wait stops while no client is heard and several owe a reply.
- **Open during the upgrade.** Leaving the unload unreported made the room wait as for a lost player, but on real processes the faster player
  still lost, and a gateway of 0.3.0 reports it anyway. That attempt was undone.
- **Tests.** `reloadIsAwaitedDuringAStallOfEveryConnection` and `reloadIsAwaitedForOneJoinDuringTheUpgrade` in `ReloadTest`; the second is expected to fail.
