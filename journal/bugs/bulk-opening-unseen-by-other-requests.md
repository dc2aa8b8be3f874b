# A bulk opening missed an earlier prompt in two more ways

- **Found by** a model developer, by reading.
- **Symptom.** A room that opened late verified a win although another room had the prompt earlier. Either the opening withheld no ruling, or it had over 1,000 rooms, and the linked rooms of one request refused it.
- **Cause.** Only a withholding opening was surveyed. And the requests of a split opening learn of each other only through linked rooms, but opened whether or not any of those did. A short last request had no link at all.
- **Fix.** From protocol version 6, every bulk opening is surveyed, and logs its head start. The host clients link rooms of every request. A request opens with or after a linked room, or else verifies no win.
- **Tests.** `WithheldRulingTest.openingThatWithholdsNothingCountsTheHeadStartToo` and `preparationReportsTheFirstPromptOfAPublishedQuestion`, three in `BulkOpeningRoutesTest`, and the simulation.
- **Cost.** An opening that withholds nothing takes one more commit, waits for up to 2.5 s in a failover, and verifies fewer close wins.
