# Space on a sound's play control buzzed

- **Found by** a model tester of the pages, by reading, and then reproduced in a browser test.
- **Symptom.** A browser blocks a question's sound. The player focuses its control and presses Space, which submits an answer.
- **Cause.** The page-wide shortcut spared focused buttons and links, but no media element.
- **Fix.** It spares a sound that has not started. Sparing every sound would disable the shortcut after a click on its play control.
- **Test.** "a player can answer after a wrong key, undecodable content or blocked autoplay" in `media.spec.js`.
