# A delayed removal undid a later invitation

- **Found by** a model tester of the host API.
- **Symptom.** A removal with an old fencing token removed a player who had been invited again, during a question.
- **Cause.** Invitations checked the fence but were not recorded, lest they evict every other target. Nor were openings, which a
  delayed close could follow.
- **Fix.** Both are recorded as shared writes in a second table, which only exclusive writes check. One target for all
  invitations of a room would have starved removals during a steady stream of invitations.
- **Test.** `WriteFenceTest.invitationsFenceARemovalButNotEachOther`, `RepeatedWriteTest`.
