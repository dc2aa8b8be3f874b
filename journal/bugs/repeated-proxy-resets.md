# Repeated proxy resets used up a slow player's wait

**Found by** a model tester of leads: proxies reset every connection each 2 s for 26 s, and the faster player on a 900 ms link lost 8 of 8 questions.

**Cause.** Fiber players rejoined between two resets, so the shard heard clients and its reconnect clock ran, although no slow link could finish a join.

**Fix.** The clock stops from a mass disconnect to each further disconnect while no connection of the shard is older than one join (4.6 s)
or than the first reset. Without the second condition, simulation seed 60000114 reported a disturbance in a shard whose players had just joined.

**Considered.** Restarting the budget at each mass disconnect would let two clients hold a room until the wall-time limit. One lasting
connection disproves the present rule, so resets of only some endpoints stop nothing: clients are expected to dial the others.

**Test.** `BlockedJoinTest.repeatedResetsOfEveryConnectionStopTheWait`.

## Resets of only some endpoints

A connection names its player only in its join, which a slow link never reaches between two resets. So the nodes read the same in two
histories: the proxy resets a slow player and their neighbors, or that player has gone and the neighbors reset their own connections.
A rule that waits in the first lets clients with two tokens hold a room in the second, until the wall-time limit takes its winner.
Naming the player in the URL does not help, because that player could then do so alone. The wait therefore ends after two allowances,
and a later answer is reported as a `late_winner`.

**Tried and undone.** A member of a mass disconnect who was still missing got one more join after each further one, for up to 40 s. In a
scenario with two tokens that reset their own connections every 400 ms, an unrelated lost player then held a question for 42 s instead
of 16.4 s. With a third token as that player, the question ended after 65 s without a winner, instead of 22.8 s with one.

## The second attempt

The same extension now ends 20 s before the wall-time limit, and does not restart the reconnect budget, so no client can take the winner with it.
A member of a mass disconnect who has no connection at a later one gets one allowance from then, for up to 40 s.

**Tests.** `playerIsAwaitedDuringRepeatedResetsOfTheirOnlyEndpoint` and `repeatedResetsOfOneEndpointCannotTakeTheWinner` in `BlockedJoinTest`.

**Cost.** Enough players for a mass disconnect, at least two, can lengthen the wait for a lost player of their shard from 16.4 s to 43 s after the window.

**Still open.** Longer resets, and those that fewer players show. One player could cause these, and hold other rooms.

**A mistake,** found by a model tester of the fix. One token that left between its resets counted as several players, and held another room for 47 s.
The release of a seat now withdraws its disconnect (`ReloadTest.playerWhoLeavesBetweenResetsIsNoMassDisconnect`).
