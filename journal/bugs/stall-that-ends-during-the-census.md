# A stall that ended during the census lost its last connection

- **Found by** a model tester's case, in which 2.15% of a node's 2,000 players stall for 3.5 s. It failed at the 3rd and at the 11th question.
- **First guess.** That the [census](../decisions/alarm-census.md) had drawn an unlucky sample. Nodes then printed their counts at each decision: with two thirds of the connections probed, they had found 0 to 9 of the 43 stalled ones.
- **Cause.** The census held the timeout correctly while the stall lasted. When it ended, the connections resumed one by one, and each left the count. The last ones then seemed silent alone, and their timeouts had long passed.
- **Fix.** A silence that a frame has ended still counts as found. It raises no alarm.
- **Test.** `LongPingIntervalTest.smallStallThatEndsDuringTheCensusClosesNoConnection`.
- **Cost.** After a short stall of about 2% of a node's connections, a player who vanished in it is awaited until every connection has been probed.
