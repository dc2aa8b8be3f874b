# Standings

## The problem

The host page added up wins in the browser, so players saw no score, and another tab's judgement left it wrong for 10 s. The service must keep
points for rooms and for shows of a million, right after every judgement and equal on every node, for at most 10% of a burst's CPU.

## Derived, not stored

| Option | Finding |
|---|---|
| Each replica stores totals while it applies a ruling | One write for each player on three replicas, in the burst. Backups, restores, erasure and the store's digest would all gain a format |
| Each read adds up all questions | A room's 100th question would cost 100 times its first |
| **The primary caches the totals, and adds or subtracts one question at a time** | Chosen. Nothing is logged, and followers do no work |

These options were compared on paper; only the last was built. A question's points are a function of its ranked answers and of a prefix of its judgements. An erasure keeps both, so a subtraction always undoes
the earlier addition. That is why an unranked answer gets points only as the winner, whose entry the judgement stores.
The cost is that a new primary reads all results of a scored room once, in the background.

Only published questions count, for every key. One function then serves all readers, and no filter can leak a withheld ruling.

## Shows

A player ID may answer in different rooms of a show, so no shard knows a total. Merging histograms would be exact only in a huge game. The
root's primary therefore gathers each question's points from the parts, and each part asks it for the ranks of its connected players. That pull also serves a
rejoin and a failover, so the coordinator and the verdict needed no further step. The root refuses totals unless it got one entry for each ranked answer.

The table for a million players, in CPU time of one thread on a busy machine, four questions in one run:

| Step | ms |
|---|---|
| Add a question | 644 to 923 |
| The top ten, and the sorted points for ranks | 147 to 450 |
| Every player's rank | 802 to 1,615 |
| The whole list's order, only for a page past 1,000 or the CSV | 4,520 to 7,326 |

The table takes 150 MB. No scored game of a million was played, so its standings' delay is an estimate from this table: 2 to 4 s after the ruling.

## The frame

A socket write is a round's most expensive step. So a room of up to 1,024 players is updated on the shard's thread, right after its ruling's fan-out, and both
frames leave in one write. Other standings are computed in the background, and in a burst wait up to 1 s for another frame to share a write with.

## Results

62,500 players on 16 cores, three alternating runs; [the manual](../../docs/performance.md#scoring) has the method. Text grading, points and the reveal were measured only together.

| | Without | With |
|---|---|---|
| Rooms: CPU time for each player in a burst, µs | 164, 157, 137 | 145, 148, 144 |
| Rooms: p99 wait, ms | 1,745, 1,778, 1,845 | 1,850, 1,742, 1,774 |
| Huge game: CPU time for each player in a burst, µs | 81, 88, 93 | 121, 105, 115 |
| Huge game: p99 wait, ms | 197, 209, 209 | 232, 197, 268 |

The rooms' runs without scoring vary by 20%, so they show no cost, but cannot resolve 10%. The huge game misses the target, with 31%.

## The second write

The write counters confirmed the cause: a huge game's standings took a write of their own for 97% of the players. A loaded gateway pings only every 4 to 10 s, so few frames
found another to share a write with. `bench/scoring.py --huge-game --rounds 4` played each variant three times, alternately, on an otherwise idle 32-core AMD EPYC VM:

| Variant | Burst CPU for each player, µs | All CPU for each answer, µs | Writes of standings alone, for each player | Ruling wait p50 / p99, ms |
|---|---|---|---|---|
| No scoring | 91, 84, 77 | 170, 147, 132 | 0 | 117 / 214, 105 / 211, 93 / 185 |
| Standings wait 1 s for another frame | 117, 99, 106 | 184, 161, 164 | 0.97 | 112 / 252, 100 / 194, 114 / 208 |
| They wait 10 s, for a ping if one comes | 87, 97, 90 | 178, 181, 174 | 0.47 | 100 / 195, 102 / 206, 99 / 209 |
| **The ruling waits for them**, here up to 600 ms | 84, 87, 87 | 154, 155, 151 | 0.01 | 205 / 352, 248 / 534, 240 / 459 |

Waiting for a ping only moves the cost out of the burst, and shows players stale totals for seconds. Holding the ruling removes the cost, and the standings come sooner, but the
ruling comes about 125 ms later. That was chosen, with four limits:

- Only a show's question with points waits, and only on a loop that has used up its 250 optional writes a second.
- The wait ends after 400 ms, so a slow or failed root costs no more.
- It ends at the connection's next ping or receipt deadline, so `next_ms` and the reply timeouts hold.
- A show of over 100,000 ranked answers does not wait, because its standings would come too late. It keeps the second write, as does a single room of over 1,024 players.

The final code was first measured on a busy machine, with 15,625 players: 136, 127 and 111 µs against 117, 118 and 95 without scoring, so 13% more in a burst and 7% more in all.
Its writes equaled those without scoring. No profile has split the remainder among grading, the reveal and the table.
On an idle machine with 62,500 players it took 85, 103 and 84 µs against 88, 81 and 88. In the run with 103, the VM waited three times as long for its host's CPUs as in the others.

Untried: gather the points while the ranks are stored, so that the verdict carries them. That could shorten the wait, but adds a step to the coordinator.
