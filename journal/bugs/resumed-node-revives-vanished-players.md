# A resumed node's dead connections were a mass loss

- **Found by** a model developer, who froze a zone for 30 s under load.
- **Symptom.** Ten seconds after the nodes had resumed, 12 rooms waited 43 s and ended `unconfirmed`.
- **Cause,** by reading and in virtual time. A resumed node replays its connections, including those of players who have vanished and timed out meanwhile. They were then closed together, on a node with few others, and nobody returned.
- **Fix.** If a player had timed out, and their replayed connection falls silent within 4 s, its close is no part of a mass loss or an alarm.
- **Test.** `PresumedFaultTest.playersWhoVanishedWhileTheirNodeWasFrozenAreNoMassLossWhenItResumes`.
- **Remains.** Those players are awaited once more, for the usual timeout.
