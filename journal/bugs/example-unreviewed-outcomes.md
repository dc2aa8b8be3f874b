# The example and the manual paid or eliminated without a review

Found by model testers, partly by reading.

| Fault | Fix | Test in `web/test/example` |
|---|---|---|
| A late winner was not reviewed if nobody had won | The question gets a review, whose rejection voids it | `reviews.test.js` |
| A knock-out took `closed_by_host` for complete | With players missing, it eliminates nobody | `knock-out.test.js` |
| A restart before question 1 invited a removed player again | The ledger records the invitation, and a restart invites only those who are still listed | `invitations.test.js` |
| A finalist was paid although a regrade had made their qualifying answer wrong | A regrade of an earlier round is a concern | `reviews.test.js` |
| `national.js` paid a banned winner, because it never read the bans | It reads those of the winner's room, and checks the earlier rounds. A huge game has no list of bans, so each of its winners is held with `bans_unknown` | `national-show.test.js` |
| A final was paid although its qualifier was voided afterward, or, in `national.js`, closed without every answer | Both are concerns of the final | `reviews.test.js` |
| `main.js` paid a room's own winner of a show's question | It skips such a question | `national-show.test.js` |
| The manual's `mayPay` accepted a verified win with `late_winners` | The expression includes every exception | |

**A regression.** A model tester found that national.js exited at every start once the winner's room was deleted. That is now the concern `bans_unknown`. Test: `reviews.test.js`.
