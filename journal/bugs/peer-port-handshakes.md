# Idle connections to the peer port

Found by a stress tester. 3,000 connections without a certificate used up a node's 2,048 file descriptors. Health checks timed out, and the
node exited when an election had to write its vote.

## Cause

The peer port accepted 4,096 connections whatever the open-file limit, and then refused real peers too.

## Fix

Unfinished handshakes may use a quarter of the descriptors that the client port leaves, and at most 512. Each further one closes the
oldest. Accepted peers are never closed for this.

Test: `NettyNodeTransportTest.closesTheOldestUnfinishedHandshakeAndKeepsAcceptingPeers`.

## Cost

When more peers than that connect at once, some must connect again.
