# A resumed node's dead connections were a mass loss

- **Found by** a model developer, who froze a zone for 30 s under load.
- **Symptom.** Ten seconds after the nodes had resumed, 12 rooms waited 43 s and ended `unconfirmed`.
- **Cause,** by reading and in virtual time. A resumed node replays its connections, including those of players who have vanished and timed out meanwhile. They were then closed together, on a node with few others, and nobody returned.
- **Fix.** If a player had timed out, and their replayed connection falls silent within 4 s, its close is no part of a mass loss or an alarm.
- **That was half of it.** Under load, four rooms still waited 43 s. The node itself reported those closes as a mass loss, which covers any player who vanishes with a new standby there. So a connection without a frame since a pause of 15 s now counts toward neither that report nor an alarm.
- **Tests.** `PresumedFaultTest`: `playersWhoVanishedWhileTheirNodeWasFrozenAreNoMassLossWhenItResumes` and `connectionsThatDiedWhileTheirNodeWasFrozenRaiseNoAlarm`.
- **Remains.** Those players are awaited once more, for the usual timeout.
