# The pages made untrue statements

**Found by** a model tester of the pages, and by review.

| Symptom | Fix | Test |
|---|---|---|
| A late claimant could not be disqualified, and their reaction read as their lateness | Every participant can be; the text is reworded | `host-judgements.spec.js` |
| A refused file left the previous one attached, and a TIFF was accepted | The file must decode, and a refusal detaches the previous one | `media.spec.js` |
| "You can carry on here" during an outage | The failover notice needs a current view | `host-handoff.spec.js` |
| "No answer was accepted" for a `time_limit` ruling | It says that nobody is ranked, and why | `host-results.test.js` |
| Three later rows pushed an unread win out of the player's list | An own win or refusal is never dropped | `player-results.spec.js` |
| The status counted an unreachable machine as available | Silent nodes are not counted | `StatusBuilderTest` |
