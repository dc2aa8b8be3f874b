# Host API

Figures are from three nodes and the client on one 32-core AMD EPYC VM that ran other work, over loopback, January
2027. The two timing runs had load averages of about 42 and 6, so small differences between them mean nothing.
Alternatives without a figure were rejected by reasoning and not built.

## Validate the source text, not a tree

Players must get the prompt untouched, and a retry must be recognized by JSON equality. A parse into a tree and back
changes `1.10`, large exponents, duplicate keys and escapes. So `JsonFields` keeps each field's source text, and
`CanonicalJson` hashes a normal form of the body. Only 128 bits of hash are needed to recognize a retry. The hash covers
unknown fields too: a host that sends a different body gets 409 from this version, and from a later one that knows the field.

The first number normalizer used a regular expression and `BigInteger`. Timing every route showed that it was by far the
worst case, and it was rewritten to scan the digits:

| Request, median of 20 or 40 in sequence | First run, ms | After the rewrite, ms |
|---|---|---|
| Question: 500,000 numbers in an unknown field | 614 | 197 |
| Question: 60 exponents of 16,000 digits | 420 | 22 |
| Question: small / 16 KB prompt, 1,000 choices, 10,000 exclusions | 5.5 / 36 | 4.2 / 28 |
| Refusal: nesting of 1,000,000 / body of 2 MB | 5.8 / 5.9 | 5.4 / 5.9 |
| Room: create / read | 6.6 / 5.9 | 6.6 / 3.5 |
| Tokens: 1 / 1,000 | 4.8 / 26 | 1.9 / 20 |
| Ruling: 10 entries / 10,000 / 10 of 10,000 | 1.6 / 7.5 / 1.0 | 1.8 / 8.3 / 0.8 |
| Answer: among 10 / 10,000 | 4.2 / 3.4 | 4.8 / 4.3 |
| Feed: 1 ruling / 10,000 | 3.1 / 55 | 2.3 / 46 |
| Cluster status / metrics / page / QR code of 1,000 bytes | 3.1 / 6.7 / 1.0 / 5.1 | 1.6 / 5.0 / 0.6 / 5.6 |

Only the first two rows had a code change. The remaining 197 ms is linear in the body, needs a write key, and runs on a
worker thread. `verify` took 0.9 s, 1.1 s and 3.6 s for 10, 10,000 and 1,000,000 entries, JVM start included.

## Pipelining

A host opens 4,000 questions at one instant. With a connection for each, the player event loops would accept 4,000
sockets while they send prompts. `HostClient` instead pipelines up to 64 writes on a connection, and the node runs them
concurrently. Ten successive bursts over 4,000 empty rooms took 344, 175, 140, 111, 92, 98, 79, 78, 72 and 73 ms to the last
201, with a cold client and cold nodes. Reads are not pipelined, because a long poll would delay the responses behind it.

A wrong guess: the first version answered 429 beyond 128 pipelined requests. Its test received nothing, because Netty
4.2.21's `HttpServerCodec` already fails the connection at that depth. The check was removed.

## Room placement

The fullest gateway sets a burst's p99. A random choice gives 4,000 rooms on 64 shards a standard deviation of 8 rooms
around 62. A rotation on each node is exact only if the host calls the nodes in a suitable pattern. So all nodes draw
from one unreplicated counter, at the price of one round trip for each new room. 4,000 concurrent creations through three
nodes gave 1,333, 1,333 and 1,334 rooms. If the counter's node does not answer within 1 s, a node uses its own.

This balances rooms, not players. Rooms above 128 players spread their excess over all nodes, which limits what one room
can add to a node.

## Keys

Token keys are plain strings used as UTF-8, and tokens need no `kid`: a JWT library works without a decoding step, and a
rotation costs one more HMAC for each old token. Reloading compares file contents, because a symbolic link swap can keep the
modification time. The stamp key cannot rotate online.

## Trials

The commands of `docs/integration.md` were extracted from the page and run, with Chromium as the player, against the
release archive, a clone from a `file://` URL, nodes with TLS, and `deploy/nginx.conf`. Each round ended with a ruling that
`verify` accepted. A certificate changed from EC to RSA without a restart. The first TLS trial never became ready, because
all nodes had the same machine label; the log said so, and `docs/operations.md` now does too.

Prometheus scraped the cluster with the documented configuration. Every dashboard query returned series, and a killed node
matched the rule `FairbuzzNodeDown`. Grafana was not available, so the dashboard has not been rendered. The systemd unit passed
`systemd-analyze verify` but has not been started.

Jazzer ran 8,545,469 inputs through 14 decoders in 241 s, from 9 seed inputs, without a finding.
