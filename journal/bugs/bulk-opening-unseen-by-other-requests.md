# A bulk opening missed an earlier prompt in two more ways

- **Found by** a model developer, by reading.
- **Symptom.** A room that opened late verified a win although another room had the prompt earlier. Either the opening withheld no ruling, or it had over 1,000 rooms, and the linked rooms of one request refused it.
- **Cause.** Only a withholding opening was surveyed. And the requests of a split opening learn of each other only through linked rooms, but opened whether or not any of those did. A short last request had no link at all.
- **Fix.** From protocol version 6, every bulk opening is surveyed, and logs its head start. The host clients link rooms of every request. A request opens with or after a linked room, or else verifies no win.
- **Tests.** `WithheldRulingTest.openingThatWithholdsNothingCountsTheHeadStartToo` and `preparationReportsTheFirstPromptOfAPublishedQuestion`, three in `BulkOpeningRoutesTest`, and the simulation.
- **Cost.** An opening that withholds nothing takes one more commit, waits for up to 2.5 s in a failover, and verifies fewer close wins.
- **Regressions of that fix,** which a model tester found on real processes. With a repeated buzzer body, a room that had missed one opening made the next look like a retry. And a linked room's own question under the same number counted as a part of the opening. Each left up to all other wins unverified. Without withholding, only a request for failed rooms alone is now a retry, and a link covers only bulk openings or the same body. Tests: `BulkOpeningRoutesTest.repeatedBuzzerBodyIsARetryOnlyForFailedRoomsAlone` and `WithheldRulingTest.linkedRoomsOwnQuestionIsNoPartOfTheOpening`.
- **Still open.** A host client of 0.5.0 links no room of a short last request, and none at all if nothing is withheld. The server cannot make such a request wait, because two requests that link only each other, as the manual of 0.5.0 advised, would wait for each other.
