# An older tab without a welcome replaced the newer one

**Found by** a model tester of the player clients. After an outage, the visible tab showed "Playing elsewhere".

**Cause.** A session used storage only from its first welcome, and the server prefers the later handshake, which can be the older
tab's.

**Fix.** Each session records its start. One without a welcome stops when a later one has started. A welcomed session ignores that
record, so that a tab which never joins cannot end it.

**Test.** "a tab without a welcome stops when a newer tab starts..." in `reloads.test.js`.
