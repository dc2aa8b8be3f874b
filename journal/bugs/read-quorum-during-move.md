# A deposed leader served stale reads during a replica move

**Found by** a model tester of storage.

**Symptom.** A read named a disqualified player as the winner after the disqualification was confirmed.

**Cause.** SOFAJRaft 1.4.1's ReadIndex ignores the outgoing members, counts a leader that is no member, and shares one
response among all followers.

**Fix.** `ReadQuorum` requires a majority of both sets, with one closure for each follower. The library keeps only stable
groups of two or three, where any one response is a quorum.

**Cost.** None measured.

**Test.** `QuorumSafetyTest.addedMemberAloneConfirmsNoReadDuringAMove`.
