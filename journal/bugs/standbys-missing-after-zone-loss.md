# Players lacked a standby for rounds after the loss of a zone

- **Found by** model testers at full size, and by a model's review.
- **Showed as** a p99 wait of 11.4 s in the round after a zone was killed, because a tenth of the players had no standby yet. After a freeze, nobody got one for 40 s.
  Full nodes refused 750 standbys a second, each after a whole TLS handshake.
- **Causes.** A client dialed the endpoints of its last welcome, which included the lost nodes, and a failed dial cost it 8 s for the next permit. The permits' rate ignored
  their outcome. A client noticed a frozen standby after up to 21.5 s, and then waited 30 s for the sake of a proxy that it might not have.
- **Fix.** A permit names working nodes, replaces the client's delay, and retires a standby that the server has lost. Its rate follows the outcomes, and it needs spare time on the loop.
  The 30 s apply only if nodes share a host name. [The decision](../decisions/order-of-work-in-an-overload.md) has the measurements.
- **Tests.** `StandbyPermitTest`, `NodeEndpointsTest`, `UtilizationMeterTest`, and the scenarios `standby-permit*.txt` and `standby-frozen-behind-proxy.txt`.
- **Cost.** A ping with a permit is about 100 bytes longer. Nodes with their own host names behind one undersized proxy no longer get the 30 s.
- **A regression of the fix,** found by a model tester: clients dropped the permits of those 30 s, and the next came after 62 s instead of 37 s. They now keep the last one.
