# Connections counted as returned players

- **Found by** a model tester of histories, on real processes.
- **Symptom.** A node with 14 players was killed, and a proxy delayed 9 of them for 20 s. The room ruled after 13 s, for a slower player.
- **Cause.** [The wait](slow-proxy-after-node-fault.md) lasts while the missing players outnumber the joins. The other 5 had slow links, and joined twice each.
- **Fix.** Only the first new connection of a missing player counts.
- **Test.** `BlockedJoinTest.otherConnectionsDoNotCountAsReturnedPlayers`.
- **Cost.** New players and spectators no longer end the wait for players who have gone.
