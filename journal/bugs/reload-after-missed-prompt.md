# A new page was charged for a prompt that the old page never got

**Found by** a model tester of the player clients, in two ways. A player reloaded on a node that was cut off from its peers, and
buzzed 300 ms after her only display: she was ranked with 2,328 ms, behind a verified 900 ms. Another navigated away, and Chromium
kept the page's WebSocket open in its back/forward cache: 500 ms was ranked as 3,615 ms.

**Cause.** The primary knows to which sessions it sent a prompt, but not which received it. The browser knows what its own sessions
received, but not whether another device had the seat. Each side had to assume a display at the opening.

**Fix.** From protocol version 4, the prompt's `earlier_sessions` lists every session that may have been sent it. The list comes from
the committed seat, so it survives a failover without a new record. Each session stores a checkpoint: the last question that it received.
The timer starts at 0 only if every listed session has a checkpoint below this question, and the server has no report of a display.

**Rejected.** "Storage holds no display" is no proof. A killed browser loses its latest writes, full storage refuses them, and an older
SDK or another origin writes none. So a checkpoint exists only while its session is stopped, hidden, unloaded or followed by another, and
is deleted before the page gets a prompt.

**Test.** `prompt-checkpoint.test.js`, `missed-prompts.spec.js` and `ResumedPromptTest`. The tester's cases now give 337 to 354 ms
and 513 ms.

**Cost.** About 100 bytes of `localStorage` for each session, for a day. The SDK has its own SHA-256, because `crypto.subtle` needs HTTPS
and a hash in the welcome would miss a page that unloads before it. The server still counts from the opening, so such a win is
flagged and unverified, as after any reconnect.

**Limits.** The timer still starts at the opening after a crash of a visible page, on another device or origin, after a leave, and after
more than eight reloads. A browser that is killed just after a hidden page became visible can keep the old checkpoint; that gains time,
flagged, only if the report of the display is lost too.
