# Handovers and open questions

## Problem

A new primary restarts the timeouts of every open question. A handover waited only 15 s for a moment without one, also when nothing required it, as when a restarted node
gets its shard back. On [separate machines](where-the-time-goes.md#the-same-causes-with-250000-players) that caused waits of 40 to 60 s, and one show's time limit.

The 15 s also ran while the successor was not ready. So a handover that had been due for a while could start at any moment of a later question.

## Options

| Option | Verdict |
|---|---|
| Wait for a moment without a question, however long | A shard with staggered rooms has none, so a starved node would keep it |
| After 15 s, wait until no question is older than 15 s | Staggered windows of 30 s never allow that. The shard then moves at the limit, and still during long questions |
| Wait for the open questions, and then 15 s for an idle moment | If rounds follow each other at once, that moves the shard 15 s into the next round |
| **After 15 s, wait only for the questions that first postponed the handover** | **Chosen.** If rounds follow each other, the shard moves within one poll of 2 s after the next opening |

`HandoverDelay` starts again whenever it sees no open question. Its limit of 2 minutes covers the wall-time limit of a window of up to 48 s. A node that drains or stops keeps the 15 s, which
fit into `node.shutdown_timeout_ms`. The primary finds its oldest question by a scan once a second, and only while one is open.

The cost is that the survivors of a failure, and a slow node, lead their shards for longer. A shard that is never idle still moves during its younger questions.

## Overdue questions

That cost was larger than expected. [On saturated survivors](where-the-time-goes.md#the-ninth-question-for-separate-machines) questions stay open for a minute, so the nodes that most needed relief
kept their extra shards longest. A question now stops postponing a handover 15 s after its answer window. A signal of overload was the alternative, but the nodes' lag did not
tell the saturated nodes with two shards from the others. The price is that a show which waits over 15 s for a reconnecting player can again have its timeouts restarted.

## On real processes

Three nodes opened a question of 60 s, which was ruled after 63.5 s. Its primary was then killed and restarted at once. With 0.4.0, the shard returned after 16 s, and with this change after the ruling.

The first version still returned it after 15 s in one of two runs. It dated an inherited question to the primary's start, which can follow the reconciler's first look at the new Raft leader.
That cause was found by reading, because the run's logs were not kept. An inherited question now counts as older than any handover, and three of three runs passed.

## Smaller changes from the same runs

| Change | Effect, in simulated time |
|---|---|
| `fairbuzz_player_timeouts_total` has the cause `budget` | It tells a player who kept reconnecting from one whose timeout ended |
| The interval of `progress` is a third of the time since the cutoff, from 1 to 5 s | A wait of 8 s has 6 frames instead of 8, and each 20 s of a long one 4 instead of 20 |
| A congestion needs late pongs for 500 ms | 40 late pongs at once, among 250 timely ones a second, no longer pace a node's accepts |
