# Unsent output outside its budget

Found by a stress tester. 9,000 spectators stopped reading while prompts of 16,000 bytes were sent. The node exited for lack of
direct memory before it had evicted any of them.

## Cause

The remainder of the direct write that filled a socket was never charged, nor were the frames before a close frame. An eviction
only queued the close, so the bytes stayed allocated until the fan-out ended, and with TLS until `close_notify` timed out. A
further write charged the evicted connection again, which evicted a healthy one.

## Fix

Every pipeline write is charged. An event loop closes its evicted connections whenever it adds to the budget, below the TLS handler. The
budgets of HTTP responses and of request heads use the same class.

Tests: `SocketServerTest.firstUnsentByteIsChargedAndEvictionClosesWithinTheSameTask`, `ConnectionBudgetTest`.

## Cost

An evicted TLS connection ends without `close_notify`.
