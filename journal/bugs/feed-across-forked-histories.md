# Restoring an older and then a newer backup skipped or repeated feed events

- **Found by** a model tester of the clients.
- **Symptom.** A consumer had read to position 4. The operator restored a backup that ended at 2, and then one that ended at 6. If the
  consumer had read an event in between, it never got 5 and 6, and 6 of 18 rooms were not paid. Otherwise it got 3 and 4 again.
- **Cause.** A cursor was one position. A cluster that got a position of another history assumed that its reader had seen the whole
  backup. And a `resume_cursor` was a plain position, which is also valid in a longer history.
- **Fix.** Once a reader has met a gap, its cursor lists the ranges that it has read (`FeedCursor`). The API continues at the last
  position of its own history in those ranges. This also serves consumers of older releases, and one's own.
- **Rejected.** Keeping the ranges in the consumers' memory fails after their restart. A 64-bit number cannot hold both the history and its
  branching point.
- **Cost.** Such a cursor is no longer a number, and each read with it takes one more request to the shard, or one for each lost
  range. It keeps seven ranges, and merges the oldest beyond that. During an upgrade, cursors stay plain positions.
- **Test.** `FeedHistoryTest`. The tester's case passes in both variants, for the Node and Java consumers.
