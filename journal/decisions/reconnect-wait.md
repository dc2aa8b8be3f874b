# One allowance and one budget for a lost player

## Problem

Release 0.2.0 guessed how many failed endpoints a client would meet in turn ([one-clock.md](one-clock.md)). Any failure on a
shard restarted the wait of all its rooms, and clients could trigger that: one reconnecting token held other rooms for 64 s,
and three rejoins held the player's own room for 73 s. With a fault every 12 s, a ruling took up to 293 s. Six of 200,000
simulation seeds still lost an answer.

## Decision

Clients dial every endpoint within 1 s ([reconnect-policy.md](reconnect-policy.md)), so their recovery depends only on the
primary's node. The server then needs no guess.

| Rule | Measured by itself |
|---|---|
| A fixed allowance of 8.2 s; 7 s lost answers | A player who never returns costs 9.9 s after a lost gateway (was 21.2), and 8.7 s after a failover (11.5), in the simulation |
| Two allowances for each player and question | Three rejoins with a 10 s window: 29.4 s on real nodes (73) |
| A closed page is awaited until its ordinary deadline | 1.75 s with a 700 ms window on real nodes (about 7) |
| The first prompted session times from its prompt | A 900 ms player who reloads before the opening wins 8 of 8 with 250 ms (was ranked with 2,920) |
| Primaries log the time served | Failovers every 2.2 or 7.2 s end the question within 73 s in a scenario test (never) |
| Replicas exchange question ages | `unverified_round_trip` needs a fault on every replica |

- The time served is logged every 5 s, and every 0.5 s after a failover, so a short question writes nothing. It is in no
  snapshot: a replica that lacks it waits longer, which is safe.
- A planned close is not logged, so a new primary takes the player for lost.
- The record that 0.1.0 used for a withheld prompt now marks a player without a connection at the opening. Nodes of 0.2.0 read it.
- A new primary without a question's age holds the answers that no gateway can bound, and the welcomes of reloaded pages, because
  a verdict and a timer's start are final. After a full restart that costs them 0.6 s, or 3 s if a replica does not reply.
  Such answers are no backlog for their gateway, which would otherwise withhold the shard's prompts.

## What failed on the way

Each row is a simulation seed, out of about 150,000, unless it says otherwise.

| First version | What showed it | Change |
|---|---|---|
| A mass disconnect extends only its members' waits | Twice, a reset 5.5 s after a failover ended a 900 ms player's attempts, which no primary sees | A player lost to a node fault gets 4.6 s from the reset, within two allowances. Clients alone still extend no other room |
| An expiry in silence is final | The second stalled connection of a node became overdue 0.3 s later | The gateway withdraws the expiry. A room that closes in between still loses the answer; preventing that would lengthen ordinary waits |
| Any closed connection starts an allowance | On 64 machines, two rooms waited 7 s for players who vanished around a move (inferred, not traced) | None after a move, or for a connection that is already away |
| A connection's timeout ends the wait after a planned close | An abandoned connection ended the wait for a reloading page | Only a newer connection replaces that wait |
| A replica that catches up ignores logged clock readings | Two followers had no age, though neither had restarted | A reading of its own clock is always valid |
| Readings go only to the leader | A new primary opened a question before any reading arrived | A replica asks for readings at its start and takeover |
| A takeover waits 0.6 s for ages | The only clock was behind a slow network | Up to 3 s for a replica that has not replied |
| The whole takeover waits for ages | On real nodes with one replica down, a shard served nobody for 3 s, twice | Only the inputs that need the age wait |
| A replica asks for readings once, and only its own logged reading bounds an age | In 2 of 3,000 seeds of node faults, a replica that had been recovering until about the opening had no age. Rarer readings were not the cause: they begin 4 s after a replica finds its leader | It repeats the query every 50 ms, the query counts as a reading, and the reply lets it convert another clock's logged reading |
| The allowance runs while any node hears clients | Seed 2087069, below | After a node fault, it also stops while the primary's node hears none |

Four checks of the simulation were made strict again, and found:

- A gateway's repeated probe marked undisturbed answers with `failover`. That rule is gone.
- A pause of under 50 ms raised a usual round trip from 18 to 59 ms.
- A prompt delayed by a pause was acknowledged through another connection, which lowered the usual round trip to 0.
- Several errors in the checks themselves, such as ignoring a frame that was still in transit.

An excluded player could miss a prompt during a fault, which the checker excused. They now get a `recap`.

## Results

Five runs of `random_faults` on 29ef853 (seeds 101 to 105, 200 faults) lost no answer and dropped no reply. Their p99 waits were
23.6, 21.1, 22.5, 23.4 and 22.0 s, and the longest 45.7 s. Four nodes and the generator shared five cores.

Of the fresh seeds 2,000,000 to 2,099,999 on fe958ac, two failed. One was the check that ignored a frame in transit. In the other,
2087069, one of three nodes is down, and the other two are each cut off from clients twice. A 900 ms player's
attempts back off, and the join arrives 89 ms after the ruling. Stopping the allowance while the primary's node hears no client
makes that seed pass on that commit. Clients that hold every connection of that node can imitate the fault, and nothing tells the
two apart. So the rule covers only a player who was lost to a node fault, and ends with the budget of two allowances.

Two further ranges of 100,000 seeds did not pass:

| Seeds | Commit | Lost answers | Other failures |
|---|---|---|---|
| From 9,000,000 | 80f55f2 | 4 | 25 of a new delay check, and an unflagged echo of the cutoff (9070445, not traced) |
| From 9,100,000 | c1663e2 | 3, not traced: 9147376, 9177929, 9185578 | 18 of that delay check |

- Two of the four were a closed page that counted as a move, because a newer, abandoned connection was still attached. In the
  third, the primary's node was unreachable and had no connection to notice it. c1663e2 fixes these. After a node fault, a
  primary's node without clients now waits two allowances.
- The fourth, 9007062, is open: a client that cannot recognize its reload dials a silent node alone for 4 s.
- The delay check ignored that a reconnect lifts the limit. After its correction, 9 of the 25 remained. In 8, a gateway had
  replayed the connection, and the evidence omitted that disturbance, which it now reports. 9050033 is open.
- Seed 783 is open too. A gateway runs for an instant between two pauses and pings after the primary has ended its stream. The
  client therefore dials about 3 s later, and its join is 0.27 s late. A batch's clock reading could show that it is stale; untried.

[rare-seeds.md](../bugs/rare-seeds.md) traces these seeds.
