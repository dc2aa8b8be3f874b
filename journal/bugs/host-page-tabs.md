# The host page assumed that it was the room's only tab

**Found by** a model tester of the pages.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A judgement looked ignored if another question had opened | Only the selected and the last question are polled | The dialog names the question, and a judgement selects it | `host-judgements.spec.js` |
| A second tab's picture cancelled the first one's preload | An announcement replaces the list | The page keeps the unused URLs, and checks its own before it opens a question | `media.spec.js` |
| After a failover, the old tab could ask the new tab's question again | The draft was copied | A draft or file that any tab has asked is cleared | `host-handoff.spec.js` |

**Cost.** One more read for each announcement, and for each question of another tab. Two simultaneous announcements can still lose
a URL; the check before the opening repairs that, and warns.
