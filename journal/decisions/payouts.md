# Paying once, and the right player

## A handler that throws after its commit

The consumer repeated the page from its own cursor, and paid twice. Only the database knows whether a transaction committed, so
the consumer now reloads the cursor from it. That still loses a race with a commit in progress, or with a second consumer, so
the page also names the cursor that the transaction must replace.

With only initial cursors, the choice is between repeating and stopping. JavaScript stops, because the caller awaits a promise.
A Java program of 0.2.0 has no way to notice a stop and would never pay, so those overloads repeat, and are deprecated.

## Retention

An idle room was deleted 11 ms after its `room_closed` event. A fixed grace period needs a new log record, and waiting for
consumers needs the server to know them. Instead the primary logs an ordinary close, which already restarts the retention
period, so old logs replay unchanged. The price is that an abandoned room is kept twice as long.

## Reviews

Skipping flagged winners is wrong, since a failover flags honest ones. A review after the close is too late to promote the
runner-up. So the example reviews before closing, and checks again when it pays. An approval names a hash of the winner and
the concerns, so it does not cover a late answer that arrives afterward.
