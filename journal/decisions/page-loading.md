# Loading a page in one request

## Problem

A reload counts toward a player's reaction time. On a 900 ms link, release 0.1.0 made 17 uncached requests before it
opened the WebSocket. `modulepreload` did not solve that: HTTP/1.1 gives a browser six connections, and each costs a handshake.

## Options

| Option | Result |
|---|---|
| An `ETag` on each file | Not built. It saves bytes, but no round trip |
| Versioned, immutable file URLs | Not built. It helps a reload, but not the first visit. During a rolling upgrade, a load balancer would also send a new page's requests to an old node, which lacks those files |
| esbuild from npm | Rejected: building the server must need only a JDK |
| `io.mvnpm:esbuild-maven-plugin` 2.0.0 | Inspected, not run. It has four parameters and one entry point for each execution, and would put a native tool into every user's first build. The server would still have to inline the result |
| Inline everything when a page is first requested | Chosen |

`ModuleBundler` wraps each module in a function, and `PageDocument` inlines scripts, styles and the icon, and lists their
hashes in the content security policy. The bundler matches regular expressions, so it depends on Prettier's layout. It
throws on a cycle and on any import or export that it does not know, and `PageRoutesTest` assembles every page.
It does not minify: the player page has 64 kB, and 17 kB with gzip.

## Measurement

Milliseconds from navigation to the WebSocket's `open` event, through a loopback proxy with a 900 ms round trip that
charges one round trip for each new connection. Three alternating runs; no TLS, bandwidth limit or slow start.

| | Requests | First visit | Reload |
|---|---|---|---|
| 0.1.0, Chromium 156 | 17 | 7,252 to 7,256 | 5,446 to 5,456 |
| Inlined, Chromium 156 | 1 | 3,643 to 3,692 | 2,740 to 2,755 |
| 0.1.0, Firefox 153 | 16 | 7,339 to 7,408 | 5,503 to 5,560 |
| Inlined, Firefox 153 | 1 | 3,719 to 3,740 | 2,757 to 2,788 |

A reload is three round trips: the 304, the TCP handshake and the upgrade. It is four once the page's idle connection
has closed, after 75 s. A service worker could save the page's request, but browsers allow none on the plain `http:`
address of a node on a local network.
