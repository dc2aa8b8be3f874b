# Prompt delays, disturbances and the margin

## Why fewer winners were verified

On `cuvette_62k`, 45 to 50% of honest winners were verified. A win is verified if it holds even when all time since the room's first prompt was reaction time.
The primary knew only when it had sent the question to each gateway. Each event loop is a gateway, so for a room on several loops it assumed that another loop had prompted at once.
The winner's whole wait in its loop's queue then counted against them, although every loop had a similar queue.

Now each gateway reports a lower bound on its first prompt of a room, on the primary's clock. The report waits for the stream's next batch, so it costs no packet.
A missing report leaves the old bound. Only a prompt of the fan-out triggers it, and it covers any earlier prompt of a join. A report from a later join could have replaced the time of a spectator who had seen the prompt and left.
A show still counts from its opening, because the gateways of its other rooms report to other primaries.

`PromptDelayEvidenceTest` shows the effect in virtual time: with two gateways that each queue a prompt for 150 ms, the prompt delay is under 10 ms.
The share of verified winners under load has not been measured since, so it is not yet proved that this cause explains the gap to 0.4.0.

## Two false flags after a failover

| Case | Fix |
|---|---|
| A prompt waited in its gateway's queue | The wait counts as a prompt delay, as without a failover, unless the player has rejoined. `MarkRejoin` commits before a rejoin's welcome. A replica that has not applied the opening itself gives no credit |
| The opening took long to commit, and the primary failed before `MarkFirstPrompt` | A gateway that had the prompt reports the start of the fan-out, but only to the primary of the next term. That primary also bounds it by its own start. So [a deposed primary's late fan-out](../bugs/failover-forgets-first-prompts.md) gives no wrong bound |

The first design for the queue had no record, and repeated [a failed attempt](../bugs/lower-bound-refused-an-answer.md): a script can read the prompt on a second connection.
The second case remains if no such gateway survives. The followers' append times would bound the commit then; that was not built.

## `failover` on a healthy cluster

The bit meant "the delay limit is lifted". One cause is a ping in flight when the answer arrives, which needs no fault. Seed 8430421 of commit ff8d8559, which showed the bit without a fault,
had another: a node heard no client for about half a second. The rule for lifting the limit is unchanged. The log now holds the causes, and the public `failover` needs a new primary or a lost stream.
Release 0.4.0 reads the gateway's mask as a boolean, so that byte needed no version check.

## The margin

`max_possible_gain_ms` and `margin_ms` are stored with the ruling's header and with each judgement, where `winner_verified` is decided. Deriving them at each read would have cost a page of results for each feed event,
and a later disqualification of the runner-up would have changed the margin beside an unchanged verdict. Rulings of earlier releases keep their stored form, and have neither field.
