# Signed certificates

## Problem

A ruling's digest is a plain hash, so an edited ruling with a recomputed digest passed `fairbuzz verify`. Nothing tied a
ruling to its prompt, its answer key or later judgements. A ruling's URL must keep its bytes, and no round may wait.

## Options

Only the chosen ones were built.

| Decision | Chosen | Rejected |
|---|---|---|
| When to sign | On read, on a separate route. Old rulings get certificates too, and a rotation rewrites nothing. Ed25519 is deterministic, so all nodes return equal bytes | At the close: 4,000 signatures inside a burst, and a new stored format |
| Unit | One certificate for a question, with all its judgements | One for each judgement: a holder could omit one from the middle |
| Format | Compact JWS and a JWK Set. The verifier checks the received bytes | Signed canonical JSON: each client would have to reproduce the numbers and escapes of any prompt |
| Key | SHA-256 of a prefix and a secret of the keys file, as the Ed25519 seed. Without `signing_keys`, the secret is `stamp_key`, which every 0.1.0 cluster has and no backend needs | A key in the control group: a cluster restored from a backup would lose it |

300 concurrent reads of a certificate took 0.2 to 0.3 s together on a node with one worker thread.

## Limits

- A certificate has no time. One read before a judgement stays valid, so an auditor needs the one read after the room's close.
- It attests what the cluster stores at the read. Whoever holds the keys file can sign anything.
- At first, `verify` without `--keys` printed a warning and exited 0, so that scripts written for 0.1.0 kept working. A script
  reads only the exit code, so it accepted a forgery. `verify` now exits 2 without `--keys`, `--digest` or `--digest-only`.

## Changes of the key file

| Problem | Chosen | Rejected |
|---|---|---|
| Adding `signing_keys` withdrew the key that had signed until then | Publish the derived key until `publish_stamp_key` is false. It trusts one more secret, of the same file | Remembering used keys in the data directory: added and rebuilt nodes would publish other sets |
| With another `stamp_key` on one node, the slower player won verified | A starting node compares fingerprints with the seeds, and exits if most differ. `status` compares every field | Refusal by the control leader, which may be the wrong node itself |
| A trailing comma left a revoked API key in use | Report a risk, and refuse each API key that the invalid file no longer contains, unless the file looks truncated | Refusing all keys: a half-written file would stop a show |
| An expired certificate replaced a valid one | Refuse it on reload. Warn in the last fifth of the lifetime, at most 14 days. Log the cause too, since a verifying client cannot read the status | Refusing it at start, which also takes the replicas away. A fixed 14 days, which a 6-day certificate never leaves |

A node whose seeds are mostly unreachable, or are only itself, still starts with a wrong `stamp_key`, and only `status` shows it.
