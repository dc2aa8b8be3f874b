# A request target in absolute form got 404

- **Found by** a model tester of the protocols.
- **Cause.** The router and the WebSocket handshake read `http://host/path` as a path.
- **Fix.** The first handler of each connection converts the target to origin form, for both.
- **Test.** `SocketServerTest`.
