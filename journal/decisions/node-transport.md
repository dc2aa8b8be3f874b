# The node transport

These choices were made by reasoning; the alternatives were not built.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who uses a connection? | Only its opener sends; responses return on it | One shared connection for a pair halves the sockets, but simultaneous opens need a tie-break that can reorder messages |
| How is order kept across a reconnect? | The first frame names a stream, and the receiver closes that stream's previous connection | Sequence numbers on every frame |
| How does bulk data stay out of the way? | Its own connection and its own thread | Priorities within one connection cannot overtake bytes already in TCP, and one thread would encrypt a 64 MB response ahead of a heartbeat |
| How is a silent partition noticed? | The receiver acknowledges traffic every 500 ms, and the sender replaces a connection after 3 s without that | TCP's retransmission delay doubles, so a healed link could stay stalled for as long as it was cut. `TCP_USER_TIMEOUT` does not see through a proxy |
| What about a local pause? | Connection timeouts count ticks of the event loop | Clock deadlines would close every connection after a long pause |
| Do certificates expire? | No | A stepped wall clock would partition the cluster. The price is that excluding a stolen key needs a new authority |
