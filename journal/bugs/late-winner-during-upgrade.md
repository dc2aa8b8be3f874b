# A late winner during the upgrade from 0.2.0 was never reported

- **Found by** a tester of upgrades.
- **Symptom.** The outcome had a verified winner and no `late_winners`, also after the upgrade.
- **Cause.** An answer of protocol version 2 takes no feed position, and the outcome listed only the answers in the feed.
- **Fix.** Once the upgrade has ended, a read also scans the stored late answers of a ruling of protocol version 2. No record changes. Cost: that scan in each read of such an outcome. The answer has no event, and the erasure of its player removes its entry.
- **Test.** `LateWinnerTest.outcomeListsAnAnswerOfProtocolVersion2AfterTheUpgrade`.
