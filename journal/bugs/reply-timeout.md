# Clients took pings for the reply to an answer

**Found by** a model tester of timing. While only the direction from the clients to one node stalled, 19 of 24 rooms ruled without
the fastest answer.

**Cause.** Any frame postponed a connection's deadline, so the node's pings kept the SDK and the Java clients from dialing another
node.

**Fix.** A connection that has carried an answer is unhealthy from 1.5 s later until it delivers that question's receipt or
refusal, or an error. The cost: a client cannot tell a stall from a commit that takes over 1.5 s, so that also causes one more
join. To bound this, the timeout doubles with each connection whose reply is overdue, up to 12 s.

**Test.** `scenarios/reconnect/uplink-stall.txt` and `slow-reply.txt`, in both clients.
