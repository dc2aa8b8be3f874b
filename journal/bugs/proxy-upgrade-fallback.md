# nginx answered a write with a false 200

- **Found by:** a model tester of connectors
- **Symptom:** A ban with `Upgrade: h2c`, sent to a node that was down, got 200 and had no effect.
- **Cause:** The fallback for players' handshakes applied to any request with an `Upgrade` header, and turned it into a probe.
- **Fix:** It applies only to a WebSocket GET of `/v1/play`.
- **Test:** `proxy.spec.js`, "a host request with an Upgrade header".
