# The release of one room verified a copied answer in another

- **Found by** a model tester, on real processes.
- **Symptom.** A bulk opening had `publish: "on_release"`. The host released one room while another was open. An answer 2 s after that reveal won there, verified.
- **Cause.** Such a question had no bound on the reveal, and trusted the host to release all rooms after all rulings.
- **Fix.** The release of a bulk question waits for the room's answer window, so the bound of `after_window` holds. See [the decision](../decisions/withheld-rulings.md).
- **Tests.** `WithheldRulingTest.hostsReleaseOfABulkQuestionWaitsForTheWindow` and `answerAfterTheWindowOfAnotherRoomMayFollowItsHostsRelease`, `BulkOpeningRoutesTest.releaseIsRepeatedUntilItTakesEffect`, and the simulation, which now releases rooms one by one.
- **Cost.** A bulk question cannot be revealed before its window ends, even if all rooms are ruled. After a restart of all replicas, the release waits for up to one more window.
