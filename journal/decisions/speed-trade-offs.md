# What a node does for speed, and what it costs

These are the automatic behaviors of release 0.5.0. The linked notes have their measurements.

| Behavior | Cost |
|---|---|
| Plays private rounds before it is ready (`node.warm_up_ms`) | Up to 6 s at start |
| Uses only the C1 compiler | Lower peak speed of Java code |
| Uses G1, and [collects garbage](collector.md) after a burst | A node that is never quiet pauses during play |
| In a burst, [polls sockets](player-sockets.md) every 3 to 12 ms | That much latency, except for the last 64 answers of an event loop |
| With 256 players on an event loop, reads those who owe no answer every 25 to 50 ms | Their frames wait that long; on Linux the kernel keeps their arrival times |
| Writes a burst's prompts before it reads their acknowledgements | Reads wait for up to 150 ms after the first prompt |
| With 5,000 players on an event loop, [paces prompts](prompt-pacing.md) at 40% of its time, after the first 20 ms | A prompt leaves up to 180 ms later, so fewer winners are verified |
| With over 4,000 players on a node, [pings](gateway-costs.md#the-ping-interval) those who have a standby every 4 to 10 s | A vanished player is noticed later |
| With over 1,000 players on an event loop, [lets up to 600 a second dial a standby](standby-permits.md) | After a mass join or a node's loss, 4,000 players on a loop need about 14 s to get theirs, and minutes while overloads recur |
| With over 1,000 connections on an event loop, [keeps clients from dialing](reconnect-storms.md) in an overload | A player who vanishes as their node fails is awaited for 10.2 s instead of 4.6 s |
| [Delays prompts](backpressure.md) while any unfinished work is over 250 ms old | Questions start later on an overloaded node |
| In a burst, [sends a receipt with the ruling](packets.md) | The receipt waits up to 450 ms. With over 1,000 connections on an event loop, that of a current client waits up to 1.5 s |
| In a burst, sends `progress` with another frame | It waits up to 3 s, and a ruling discards it |
| With over 1,000 players on an event loop, adds the delay of most round trips to the 300 ms before it tries a standby | Behind a saturated network, a silent player is awaited up to 2.2 s longer |
| In a burst, commits every 10 to 30 ms, by the shard's players, of whom at most 500 count for each room | Up to that much latency |
| Writes the rulings of a room with 1,000 players on one event loop after other frames | They yield for up to 200 ms |
| Postpones the work of followers by up to 2.5 s | A new primary does that work first |

[The commit path](commit-path.md) has the trials.
