# The host can end a wait

**Problem.** A host could not see for whom a question waited, and could end the wait only by voiding the question.

| Question | Options | Chosen |
|---|---|---|
| Does the ruling name a winner? | A `time_limit` ruling names none, because the service cut it short | Yes, because the host asked for one. Neither the winner nor a successor is verified. A faster late answer is still reported |
| Where does `missing_count` go? | In the digest, every verifier of 0.4.0 would reject every new ruling | Beside the digest. The digest covers `close_reason` and `winner_verified`, which decide a review |
| Does the close need a record of its own? | A void logs one, so that a later primary finishes it | No. The ruling is the only effect, and the reply follows its commit. After a failover the client's retry closes the question |
| Where is the list? | In `GET .../questions/{question}`, which any replica serves | On its own route, because only the primary knows whom it awaits |

A close shares the fencing target of its question's opening. So a close that was sent before the opening, and delayed, cannot end the question.

The primary visits every seat to build the list. The host page therefore reads it during the answer window only if at most 100 players
are undecided.
