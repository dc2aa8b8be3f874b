# The next media list discarded the open question's file

**Found by** a model tester of the player clients. After a 200 ms pause of a node, a picture was downloaded again on the clock,
and a slower player won.

**Cause.** A `media` frame can overtake a queued prompt, and the SDK deleted each file that left the list.

**Fix.** It keeps up to 16 such files until the next prompt with media, at a cost of up to 64 MiB.

**Test.** "keeps a preloaded file if the next list overtakes its prompt" in `media.test.js`.
