# A show's lost question was published without a release

- **Found by** a model's review of restores.
- **Symptom.** A restore or `recover` lost an `on_release` question at the show's root. Its rooms then gave read-only keys the correct choices, and players their grading and the room's winner.
- **Cause.** The rooms voided and released it, because no release could come from the root.
- **Fix.** They void it, and stay withheld until the host releases each room. The frames of a show's question without a ranking have no grading. At first that held only for voids, and a model tester found the same leak at a time limit. A hidden partition has no routes, and so still releases itself.
  Removing the key from the stored seal would spare the release, but would rewrite a ruling.
- **Test.** `ShowTest`: `lostQuestionStaysWithheldUntilTheHostReleasesItInTheRoom` and `playersDoNotLearnTheGradingOfALostQuestion`.
- **Cost.** One request for each room, which until then opens no question, and neither closes nor expires.
- **Still open.** A backup with a read-only key holds the correct choices of a huge game's lost question.
