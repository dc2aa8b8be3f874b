# An erasure removed the flag of a show's winner

- **Found by** a model tester.
- **Symptom.** A player with `unexplained_delay` in the show's ruling was erased, and then won by a regrade, without the flag.
- **Cause.** The erasure froze the flag of her room's margin, and the regrade used that in place of the show's.
- **Fix.** An erased leader keeps the flag of the show's ranks.
- **Test.** `ShowAcrossRoomsTest.erasedWinnerKeepsTheShowsFlagAfterARegrade`.
