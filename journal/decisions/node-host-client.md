# The Node host client and its packaging

Of a trial backend's 114 lines, 70 were retries, failover and feed polling. The client uses only `fetch` and WebCrypto, so
the host page shares it.

## Installation from a git URL

| Option | Result |
|---|---|
| `git+URL#path:web/sdk` | npm 11.19 reads the right manifest, then drops `path:` from the resolved URL and fails with ENOENT. npm 10 fails too |
| A root package that re-exports both, installed under either name as an alias | Works with npm 10 and 11, and with `npm ci`. Chosen. The two packages' type names must not collide, hence `FullRuling` |

`prepare` runs the compiler through `npm exec`, because `npm pack` installs no development dependencies. The API types are
written by hand: `openapi-typescript` 7.13 needs TypeScript 5, and the project uses 7.

## Time

`bench/host-client/measure.mjs`, 3 local nodes, 32 shared cores at a load of 30 to 40; ranges of 3 runs, in ms.

| Operation | Small | Medium | Large |
|---|---|---|---|
| Concurrent `createRoom`: 1, 200, 4,000 | 16 to 25 | 230 to 245 | 2,921 to 3,261 |
| `openQuestions`: 1, 200, 4,000 empty rooms | 11 to 32 | 15 to 19 | 55 to 120 |
| Concurrent `waitForRuling`: 1, 200, 4,000 | 6 to 19 | 116 to 120 | 1,956 to 2,185 |
| `createTokens`: 10, 10,000, 100,000 | 10 to 23 | 370 to 564 | 3,806 to 4,711 |
| A ruling's digest: 10, 10,000, 100,000 entries | 1 to 2 | 21 to 30 | 46 to 62 |

`fetch` opens a connection for each concurrent request. Limiting them to 256 made 4,000 room creations slower (3.3 to 3.7 s
against 2.9 to 3.2 s, alternating) and smaller (176 to 183 MB against 303 to 305). It stays because without it 4,000 calls
need 4,000 descriptors and already take most of the 4 s attempt timeout, after which all of them would be sent again.

## The example's test

The example first deleted each room right after paying it. With the saved cursors deliberately ignored, its test still
passed: the paid rooms were gone before the feed was read again. The example now deletes rooms when the show ends, and the
same mutation fails the test.
