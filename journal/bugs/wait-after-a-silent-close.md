# The wait after the close of a silent connection had no slack

- **Found by:** The [stress simulation of stalls](downlink-stall-counted-as-hearing.md): seeds 82000315, 83001589, 83005485, 83006797 and
  83021558, out of about 70,000 on uncommitted trees.
- **Symptom:** A stall silenced a player on a 900 ms link, the node closed the connection, and the room ruled before the player was back.
- **Cause:** The player got the rest of one allowance, counted from the first unanswered ping, but at least 4.6 s. That assumes that the
  client has been dialing since the silence began. With a stalled uplink it gets pings until the close, and notices nothing before.
  In 83005485 the close was held too. In the others, a further stall or reset delayed the join.
- **Fix:** A whole allowance follows the close, as for any lost player.
- **Tried:** Awaiting one join after a node reports that it hears no client. That fixed only 82000315, and was dropped.
- **Test:** `SilentConnectionTest.wholeReconnectAllowanceFollowsTheCloseOfASilentConnection`. The five seeds pass with this change alone,
  and so did 30,000 fresh ones from 84,000,000. Four tests of a vanished player's wait now expect the longer one.
- **Cost:** A vanished player holds one question for about 12 s instead of 8, or 17 instead of 13 in a silence of many. In
  `fairness policies` on `mobile_handoffs`, the mean wait is 831 ms and the p99 11,419 ms, against 726 and 9,601 ms
  [before](silent-connections.md). The median stays at 85 ms.
- **Later:** A stall that [begins at the end of a wait](stall-at-the-end-of-a-wait.md) stops it too.
