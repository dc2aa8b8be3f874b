# A repeated judgement succeeded for a question that `recover` had discarded

**Found by** a model tester of recovery, as a lead.

**Symptom.** A disqualification from before the recovery got 200 again, while each read of its question got `data_may_be_lost`.

**Cause.** The stored judgement outlasts its open question, and `RoomCommands` took it as proof of the question.

**Fix.** A judgement past the room's last question is refused like a new one. **Cost.** None.

**Test.** `HistoryLossTest.repeatedJudgementOfADiscardedQuestionReportsTheLoss`.
