# The sample proxy cost a round trip that no wait covers

- **Found by** a model tester of clients, with Firefox and nginx 1.22.1.
- **Symptom.** A WebSocket handshake took four round trips, not three, and a reloading player on a 700 ms link lost.
- **Cause.** `deploy/nginx.conf` relied on nginx's default protocols, which lack TLS 1.3 before 1.23.4.
- **Fix.** It names TLS 1.2 and 1.3. The tester measured three round trips with TLS 1.3.
- **Cost.** TLS 1.0 and 1.1 are off.
- **Test.** `NginxIT.enablesTls13WhateverTheDefaultOfTheInstalledVersion` reads the directive, because a handshake with a newer nginx would pass without it.
