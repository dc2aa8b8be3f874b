# Browser stopwatch and session continuity

The server ranks whatever time the client reports, so any browser event that shortens the stopwatch is an advantage for
an unmodified client. Three were candidates: a reload, a hidden tab and sleep. Observations are from headless Chromium
156 on a shared 32-core machine.

## Start of the stopwatch

| Option | Result |
|---|---|
| Receipt of the prompt | Adds a random part of a frame (up to 17 ms) that the player never saw. Used only where there are no frames |
| `requestAnimationFrame` timestamp | In 139 of 300 trials it was earlier than the call that requested the frame, by up to 16.9 ms. A start before the receipt uses most of the upper bound's 20 ms tolerance |
| The later of the two | Chosen |

## Sleep or clock step

`performance.now()` stops during sleep on most systems, and the only witness is `Date.now()`. But a forward clock step
gives the same readings, and a step of an hour must not change a ranking. Always adding the difference fails the step
test; never adding it lets a player read the prompt, lock the phone and think for free, up to `max_link_delay_ms`.

The SDK adds the difference up to 30 s, the largest `max_link_delay_ms`. Beyond that, reporting monotonic time is right
for a step, and is refused by the server's lower bound for a sleep. Using the pings as a second witness was rejected
without a trial: `next_ms` bounds the gap only from above.

## Reload

`elapsed_us` is the question's age when the gateway repeats the prompt, so it misses the repeated prompt's downlink
delay. The SDK also saves the first display's wall-clock time, and takes the longer of the two.
With `elapsed_us` alone, a reload on a link whose one-way delay had risen by 400 ms reported 6,715 ms for a reaction of
at least 6,941 ms.

Keeping the `session_id` over a reload was rejected: a duplicated tab copies `sessionStorage`, which would give two
stopwatches in one session. `localStorage` also lets an old tab that was offline, and so missed close code 4003, see that
it must not take the seat back.

## Testing a hidden tab

Playwright's pages stayed `visible` after each of these: another page in front, a minimized window, turning off focus
emulation from a second DevTools session, and `connectOverCDP` with `noDefaults`. Overriding `document.hidden` would
test only our own override. A target created in the browser's default context is not managed by Playwright, and there
hiding is real: no animation frames, 3 ticks of a 100 ms interval in 3 s, and none while frozen. Without the
hidden-tab rule, the test reports 40 ms for a prompt that was received at least 548 ms earlier.

## QR codes

The `qrcode-generator` WebJar could not be resolved (2.0.4, 1.4.4), and vendoring a minified copy would leave it without
updates. The server encodes with ZXing, and the page draws the rows.

## Assumptions checked

| Assumption | Source | Finding |
|---|---|---|
| `performance.now()` stops during sleep | MDN, `Performance.now` | True outside Windows, although the specification requires it to continue. Not reproduced on hardware |
| `Event.timeStamp` shares its origin | MDN, `Event.timeStamp` | True. MDN gives 100 ms rounding for Firefox with `resistFingerprinting`, not the 16.7 ms we had assumed, so the sleep threshold is 250 ms. Firefox's source has 16.667 ms; see [library-review.md](library-review.md) |
| Hidden tabs get no frames | MDN, `requestAnimationFrame`; trial above | True, and also for hidden iframes, so a 1 s timeout backs up `document.hidden` |
| A reload keeps the seat | WHATWG WebSockets | The browser closes with 1001 |
| A script can close without giving up the seat | WHATWG WebSockets | `close()` accepts only 1000 and 3000 to 4999, so the SDK uses 4000 |
| `crypto.randomUUID` is available | MDN | Only in secure contexts; the SDK uses `getRandomValues` |
| `localStorage` is available | MDN | The getter can throw `SecurityError`; every access is guarded |

## Presses

Answering at `pointerdown` made a swipe or a right-click an answer, and the `click` fallback counted a touch that began
before the prompt. The options for a touch were compared by reasoning, not with players:

| Option | Consequence |
|---|---|
| Answer at the start | Right only where nothing can scroll, so used for `touch-action: none` |
| Answer at the end, timed from the end | Adds each player's press duration to the ranking |
| Answer at the end, timed from the start | A player can press, think, and then lift or slide off. The server refuses a hold of over 1 s |
| The same, but at most 500 ms after the start | Chosen. It leaves 500 ms for a slow page. A finger that rests longer before it scrolls still answers |

The server sees the wait as unexplained delay, so a tap can be flagged in a close race. Reporting the press duration would
only give a modified client a way to explain its own delay.
