# Why overload cost answers

Problem: every earlier overload also saturated the generator or the network
([overload-on-one-machine.md](overload-on-one-machine.md), [large-clusters.md](large-clusters.md)), so the server's
share of the lost answers was unknown. Unless stated otherwise, the machine is a 32-core AMD EPYC VM that ran other
builds too, and each row is one run.

## Starved nodes, healthy generator

3 nodes share one CPU, and the generator has 5. The workload is `cuvette_250k` scaled down, with a round every 10 s.

| Players | Server | History | Reconnections | Prompt lag p99, s | Service lag p99, s |
|---|---|---|---|---|---|
| 10,000 | Before | passed | 2,331 | 3.2 | 5.0 |
| 15,000 | Before | 774 missing deliveries | 7,379 | 23.5 | 13.7 |
| 15,000 | Growing slices, and the outage clock | passed | 1,486 | 1.3 | 3.8 |
| 20,000 | Before | stopped: half of round 1 was ruled after 30 s | | | |
| 20,000 | As row 3, with resend backoff and 16 accepts in each iteration | passed | 12,129 | 29.8 | 24.5 |
| 20,000 | + paced accepts | passed | 3,215 | 9.3 | 4.4 |

We had blamed hedging. It was mostly the consequence:

- **The gateway starved its own output.** Reads and due pings had no time limit, while packets from primaries and queued
  writes got 1 ms in each iteration. The longer the iterations, the smaller their share, and every unanswered answer
  cost another ping. `Backlog` grows a slice to 100 ms once its queue has not been empty for 200 ms.
- **It then took itself to be cut off.** A primary's heartbeats waited in the same queue, so the gateway closed whole
  shards' connections with 4002. In a 250,000-player run, 2,244 of the 2,260 closes that we logged had that reason. It now
  redirects nobody while packets are queued.
- **The redirected players waited where nobody saw them,** in the kernel's accept queue, and rooms closed without them.
  A lasting accept queue is now reported as overload.
- **Accepting faster made things worse.** Netty's epoll transport took one connection in each iteration, which had been an
  accidental admission control. A saturated node now takes 80 a second, and hedges wait in the kernel at no cost to
  the loop. New host connections wait with them. We did not try refusing hedges: that needs the handshake first, and the
  client retries at once.
- **One node ran out of file descriptors.** The connection limit applied only once a socket reached its event loop. It
  now applies at the accept.

Both clients now back off their resends, and the browser SDK closes surplus connections, which it had kept for good.
Neither change was measured by itself.

`workloads/overload.json` adds slow readers, a join storm and a mass reconnection. The generator had 2 CPUs, and no
refusal followed its own lag. Three alternating runs each:

| Server | Eligible answers refused | Missing deliveries | Wrong winners | Reconnections | Service lag p99, s | Ruling wait p99, s |
|---|---|---|---|---|---|---|
| Before | 78, 107, 32 | 4,583, 6,030, 7,466 | 3, 0, 0 | about 17,300 | 13.4, 11.5, 11.0 | 17, 14, 15 |
| After | 0 | 0 | 0 | 3,530 to 4,027 | 2.7, 3.4, 2.5 | 26, 25, 26 |

The last column is the price: a room with a silent player waits until the overload has ended.

## 250,000 players on one machine

16 nodes and 32 workers share the CPUs. Between rounds, pings keep about 7 cores busy on each side.

| Change before the run | Rounds | Refused after generator lag | Violations | Reconnections | Service lag p99, s |
|---|---|---|---|---|---|
| Growing slices | 4 | 26,084 | 0 | 7,797 | 9.0 |
| Nodes at nice value 10; workers without speculative traps | 4 | 265 | 0 | 22,914 | 9.4 |
| Reads ahead of pongs; 2 loops for each worker | 4 | 0 | 11 | 938,579 | 62 |
| Paced accepts, batched joins, backdated prompts | 5 | 0 | 7 | 340,284 | 49 |
| No redirect while packets are queued; 1 loop again | 3 | 0 | 0 | 10,778 | 7.1 |
| The same | 10 | unchecked | | | |
| The same | 10 | 0 | 0 | 89,417 | 11.0 |
| Away players are not awaited again; saturation is credited | 10 | 0 | 0 | 26,719 | 2.8 |

- Two loops for each worker were a wrong guess: the workers took about 10 cores and starved the nodes. All but one of the
  violations were answers without a reply; the sampled players had 4 to 8 connection attempts.
- The unchecked run fell behind from round 7, recovered 74 s after the last question, and reached our time limit during
  the check. We suspect other jobs on the machine, and did not record their load.
- [load-generator.md](load-generator.md) has the generator's changes.

## 250,000 players on two-core machines

The network is a user-space tunnel on each machine's own cores. Nodes and workers ran at nice value 10, so that the
tunnel went first, and nodes with `-Xms1g -Xmx2g -XX:+AlwaysPreTouch`. Both runs precede the last row above.

| Servers | Load machines | History | Service lag p50 / p99, s | Generator lag p99, ms |
|---|---|---|---|---|
| 32 | 32 | passed | 0.67 / 7.0 | 218 |
| 16 | 48 | **200 eligible answers of 2.43 million refused, 2 wrong winners** | 2.2 / 62 | 22 |

On 32 servers round 1 had a p99 of 2.2 s, and most later rounds 6 to 8 s. Under overload, the expiry of a connection that
had been away since an earlier round restarted the wait for its player. That is fixed.

On 16 servers we read the server's evidence in 28 rooms. The least possible round trip was 3.3 to 4.7 s, and the
gateway had noted pauses of 1 s or more. Each server's network interfaces had dropped 900 to 21,000 packets. So frames waited
below the sockets of a machine whose gateway knew that it was starved, and the player was charged for it. Time in which
a loop lacks CPU no longer counts against awaited players, up to 10 s for each prompt. A scenario test shows that; **the
16-server run was not repeated**.

## Seats

225,000 visitors who closed the page filled a 128 MiB heap, since each seat was kept for 5 minutes. A limit alone would let one
room's visitors keep everybody else out for that long. So above half of the budget, a seat is released as soon as its
disconnected player is no longer awaited, and only a full budget refuses seats. The budget counts all replicas of a node
together: divided among them, it would limit one large room. It is checked on the primary's node only.

## Reads of an unavailable shard

120 pollers of a shard without a majority held every bulk slot for their 3 s of retries, and delayed other shards by 17 s.
A share of the slots for each shard fails once a few shards are down. Now each shard has its own queue, and a read gives up its
shared slot after 100 ms. In one run of the same test, a healthy shard's outcome took 33 ms, and 1,000 tokens took 104 ms.
