# The pages misreported actions and results

Found by a model tester who played as a host and as players.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| "Cancel" did not cancel a confirmed void | The dialog looked the same while its request was pending | It says that the request is sent, and offers "Close". A later error goes to the page's alert | `host-dialogs.spec.js` |
| A second reason was accepted and dropped | A repeated judgement returns the first | The dialog reports the stored reason | `host-dialogs.spec.js` |
| A blocked player won the quiz unannounced | A ban changes no result | "End quiz" warns | `host-dialogs.spec.js` |
| A double click on "Unblock" opened "Remove" | The list changed under the pointer | The list ignores second clicks | `host-dialogs.spec.js` |
| An early close was not stated, or read "Time ran out" | Only a win was explained | Every screen states it | `host-closing.spec.js`, `player-notices.test.js` |
| Two identical choices were both marked | They are one answer | They get one button | `host-closing.spec.js` |
| A read-only key saw write controls | The page did not know the key's scope | A room hides them once a read is refused as `read_only_key` | `scoped-keys.spec.js` |
| After a node's crash, the projector kept its QR code | Only the code was compared | The host page projects its new address | `outages.spec.js` |
| At a room's close, its screens named a show's leader as the winner | They showed the last standings of any kind | They use the room's own, and label a show's | `shows.spec.js` |
| A slow reply to an opening removed two equal questions from the list | A refresh and the reply each removed one | Only the first of them does | `host-lost-replies.spec.js` |
| Of two drafts with one prompt, an opening could remove the one with the other answer | Only prompts were compared | An equal answer key takes precedence | `host-drafts.spec.js` |
| A saved list lost the bars of the answer `\|x\|` | A bar separates answers | It is escaped | `question-table.test.js` |
| The export called ungraded answers wrong | It ignored the grading's state | It says `not_graded` | `host-dialogs.spec.js` |
| A ranking showed 10 of 12 without saying so | | Its heading counts both | `player-layout.spec.js` |
| A win that was incomplete and contested was listed only as incomplete | The label was the first warning's | It lists all | `host-results.test.js` |
| During a withheld ruling, a player read "Waiting for the other players", and a late tap was blamed on the connection | The page knows neither | The texts claim neither | `waiting.spec.js` |
| After a void or an early close of a withheld ruling, the buttons and the countdown stayed live | Players got no frame until the release | A `progress` frame with equal counts says that nobody is awaited. It reveals nothing of the ranking, and needs no new message | `host-closing.spec.js` |
| Only the winner learned a result that the next prompt followed at once | Only a player's own results were listed | Every screen lists the last unread winner | `player-results.spec.js` |
| In landscape orientation, the winner was below the screen | The result had one column | It has two | `player-layout.spec.js` |
| A notice was clipped during a question at 320 px | It left room for the badge "Connected" | It covers that badge, and shortens a long name | `player-layout.spec.js` |
| The standings showed 10 of 16 without saying so | | Their heading counts both | `player-layout.spec.js` |

One browser test could fail beside other load: it ordered two taps by sleeps, although each page times from its own display.
It now reads the first reaction time, and waits for that long after the second page's display.
