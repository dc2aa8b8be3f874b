# A player lost their name when the room's link moved to another node

- **Found by** a model tester, who killed the node that served the pages of a pub quiz. The returning device got `name_taken`.
- **Cause.** The device key was in `localStorage`, which is separate for each port.
- **Fix.** At a URL with a port, the player page also keeps the key in a cookie, which all ports of a host share. That covers `cluster start` and `demo --serve`.
- **Test.** `join-code.spec.js`: "a device keeps its name at another port of the same host".
- **Cost.** Another server on that host gets the cookie with requests for `/play`.
- **Still open.** Nodes on different hosts without one URL. A browser shares no storage between sites, and a name alone proves nothing.
