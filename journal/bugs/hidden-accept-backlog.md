# A node that dropped SYNs reported that it took joins

- **Found by** a model's review, and shown by a model tester with 4,000 handshakes in flight.
- **Cause.** A full handshake queue turns off accepting, which ends Netty's batch early. `AcceptQueueMonitor` took a short batch for an empty backlog.
- **Fix.** A batch that the queue has ended counts as a backlog.
- **Also.** Connections with a session ticket always went first, so a host's or a monitor's new connection could be closed after 4 s again and again.
  One in eight handshakes now goes to the oldest connection.
- **Tests.** `AcceptQueueMonitorTest`, `HandshakeQueueTest.returningClientsCannotStarveANewOne`.
- **Cost.** In a storm of new clients, returning ones lose up to an eighth of the handshakes.
