# One ruling wakes 19,000 long polls

Found by a stress tester. 19,000 long polls on one node awaited a ruling of 250 entries. Up to three nodes with 256 MiB each exited with
`OutOfMemoryError`.

## Cause

Only the request count limited pages of up to 256 entries. Each poll got its own decoded page, and the pages waited in the queues of the
shard thread and of the API workers. Feeds and short lists had the same mistake.

## Fix

The polled node charges each short read's limit to a budget of 1/8 of the heap. Past it, a poll waits for one entry, and the pages are then
read 16 at a time. A replica has the same budget for the pages that it reads during the quorum's round trip; past it, it reads after that.
No request is refused for this.

Sharing one page among the polls would not cover different offsets, rooms or feeds.

Test: `RequestLimitsTest.oneRulingWakesManyPollsButFewPagesAreInProgress`.

## Cost

Past the budget, which holds 2,048 polls with the default limit on 2 GiB, a ruling takes a second read.
