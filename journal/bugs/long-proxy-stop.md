# A proxy that stayed down for 40 s left a slower, verified winner

**Found by** the author of [the 40 s limit](time-limit-without-a-fault.md), as its cost. On real processes, a mock proxy closed every
connection with 1001 and returned after 48 s: the 400 ms player had won, verified, against 250 ms.

**Cause.** The limit guessed that players whose connections all ended with a close frame had gone.

**Fix.** The guess is removed for the members of a mass disconnect. They are awaited like after a reset: until a client is heard, or
until the wall-time limit, which names no winner.

A mass disconnect was also counted in fixed intervals of 500 ms. An unrelated disconnect could start one just before a proxy's stop,
and the few closes on the other side of its end got only 4.6 s. The interval now slides.

**Tests.** `CloseCauseTest.playerIsAwaitedWhileAProxyThatClosedEveryConnectionStaysDown` and the two that follow it.

**Cost.** If every page that the shard's nodes serve closes within 500 ms, the open question has no winner.

## Why that question cannot have a winner

Take two histories. In one, every client exits. In the other, a proxy stops, or crashes, while it holds the fastest answer, and stays
down. The nodes read the same frames and resets at the same times, and then nothing. Any rule that names a winner in the first history
names the slower player in the second. So only "no winner" is never wrong.

Two ways to shrink the first history were rejected here. Later fixes adopted [the first](closed-pages-counted-as-a-proxy.md), and
[the second](departures-stop-the-wait.md) with the times of reading:

- **The SDK closes with 4005 on `pagehide`.** Chromium then sends 4005 for a closed tab, a reload and a navigation, but 1001 when it quits. Firefox
  sends it for a closed tab and when it quits, but 1001 otherwise. So 1001 stays ambiguous, and Chromium's reloads would lose their 4.6 s.
- **The clock runs on if the shard's last connection ended with a leave or 4005.** A gateway holds such a close until its answers have
  verdicts, and replays a leave to a new primary. So it can arrive after the resets of a later proxy crash, and would give a wrong winner.
