# State, failover and tests of the pages

## Problem

The host page kept rooms and players in one tab's storage, so one failed request during a reload could lose most of the
list. It also stopped with the node that had served it.

## Decisions

- **Poll the server for everything.** The tab keeps only the key and the draft. Blocked storage throws on access, but
  `history.state` still outlives a reload, so it is the substitute. The URL fragment would show the answer key in the
  address bar. A spectator socket would push prompts and rulings, but neither presence nor answer counts.
- **Fail over in place, through CORS.** Navigating to another node would interrupt typing, and would have to carry the key
  in a URL. The cost is that a reload still needs the first address, so a notice offers another.
- **Pass the key to the other node's tab by `postMessage`.** That notice's link led to a sign-in form, because storage
  belongs to an origin. A fragment would put the key in the browser's history and in a copied link. `window.name` goes to
  whichever origin a redirect reaches, and a cookie to every port of the host. A service worker would save the reload too,
  but needs HTTPS, which a quiz on a LAN lacks. The opener answers once, and only the window and origin that it opened.
  `window.open` also copies the first origin's `sessionStorage`, so the key is removed from it during that call.
- **Resolve a lost reply by repeating the request.** The form took its number from the last poll, so a second click asked
  the same draft as the next question. The tab now stores each unconfirmed request, and repeats it once that question
  exists: 200 means that it was this body, and 409 that it was another. Repeating it sooner could open a question
  minutes after the host gave up.
- **Store a room's date on the server.** A browser knows only the rooms that it created, and a time inside the ID would
  cost half of its 80 random bits. The list stays in ID order, so the page reads up to 20,000 rooms and sorts them.
- **Remove an ambiguous list marker only if most lines have it.** `- 5`, `1. Mai` and `A. Lincoln` are valid choices.
  No rule separates `A. Lincoln`, `B. Obama` from a lettered list, hence the preview and the backslash.
- **Compare names by a key, and keep their joiners.** Removing every default-ignorable character would break emoji,
  Persian and Sinhala, and storing NFKC would turn `x²` into `x2`.
- **Move join links only after a failed probe.** The host client changes node after one 503. A node's own address may be
  unreachable for phones where the proxy's is not, so the page returns to its own address as soon as `/readyz` succeeds.
- **Stale means silent, not slow.** One refresh is several sequential requests, which can exceed any fixed limit on a
  900 ms link. The warning therefore counts from the last successful response. It stays until a whole refresh succeeds;
  otherwise a successful status request would hide it while the room's shard is still down.
- **Choose the text size by measuring.** The same question needed the medium size in Chromium and the small one in Firefox,
  so a threshold on the character count would be wrong in one of them.

## Testing in Firefox

Playwright drives an unpatched Firefox over WebDriver BiDi, with gaps:

| Gap | Response |
|---|---|
| 1.66.1 fails in `newContext`, because ESR 153 lacks `emulation.setMediaFeaturesOverride`; 1.65.2 has the same command | Pinned 1.64.1 |
| `tap()` succeeds and sends nothing | Page tests click in Firefox. Puppeteer sends the touches of `touch.spec.js` to both browsers |
| No WebSocket events | An init script logs the frames |
| Browser diagnostics arrive as page errors | Only errors with an exception's name fail a test. A deliberate `TypeError` still did |

## Wrong guesses

- The evidence inferred a cutoff from the existence of a winner, and read `deadline` as the end of the answer window.
  A disqualification falsified the first, and buzzer mode the second. Both now follow from `collection_limit_us`.
- The evidence dialog said "A server failed or paused" whenever `failover` or `pause_ms` was set. It appeared for a cheating
  player in a test without any fault, and read as an excuse. It now states only how long the deadline was stopped.
- The frozen-tab test had one player, and that room waited 25 s (three runs). That was a server bug, since fixed. The limit
  of 4 s holds only while the clock runs, so the test now has a second, responsive player. That alone still gave 4.1 s
  and 7.3 s in 2 of 10 runs: the previous test's closed pages had stopped the shard's clock. It now waits 8 s first.
