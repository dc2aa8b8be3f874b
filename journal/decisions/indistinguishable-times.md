# Timing errors that are limits, not bugs

Release 0.4.0 listed these as known issues. In each, a second history gives the deciding party exactly the same observations and
needs the opposite result. Any rule is therefore wrong in one of the two, and the choice is only which error to make.
The service errs toward accepting a time and withholding `winner_verified`, since a host can review that and cannot undo a refusal.

| Case | The history with the same observations | Choice |
|---|---|---|
| A native client delays every pong by up to 1 s, and subtracts as much | An honest player on a link that is 1 s slower | Ranked, not flagged. Verified only if the whole round trip fits the margin |
| A script hides time inside a handoff of its own connection | An honest player whose handoff delayed the answer | The same |
| A second token or device shows the question a one-way delay early | Two honest players on different links, the second with a faster reaction | The same: verification counts from the room's first prompt |
| A delay before the node's socket flags an honest winner | A client that understates its time by that delay | Flagged. A flag changes no rank |
| Media takes over 40 ms to decode | A script that claims a slow decoder | The excess counts as reaction time, like display lag |
| The wall clock steps back while no page is open | The first prompt was delayed by as much. Two documents share only the wall clock, and the server knows only when it sent the prompt | The stored origin holds within the server's bounds. The server sees the gain as unexplained delay |
| It steps forward then | The first prompt arrived at once, and the repeated one was slow | The same bounds |
| A hidden tab passes at the cutoff while a second tab is still downloading | A player who looks at another site. No script of the new page has run | It passes. Otherwise every hidden tab would hold its room |

One related entry stays a known issue, because the information exists and is merely not replicated: the duration of a slow
opening, if the primary commits nothing after it. [The review](review-of-replaced-tests-and-limits.md) returned two more to the known issues:
a queued prompt after a failover, and the refusal of a time from Firefox's `resistFingerprinting`.

That refusal is fixed. Two rounded timestamps can be 33.3 ms too far apart, so the refusal's tolerance rose from 20 to 34 ms. An overstated time gains no
rank. The deadline keeps 20 ms, so no wait changes. `CoarseClockTest` checks both sides of the bound.

`KnownLimitsTest`, `PromptDelayEvidenceTest`, `media.test.js` and `reloads.test.js` reproduce these cases.
