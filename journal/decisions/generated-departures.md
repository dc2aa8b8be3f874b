# Departures in the load generator

## Problem

Generated players could only vanish at a prompt, leave politely, or reconnect after their answer. Both of a player's
connections always failed together. So no load test reached the waits for a closed page or a reload, nor a hedge that works.

## Design

Each player draws at most one departure for each round, from a random stream of its own, so older workloads keep their
draws. Times are uniform around the opening. Starting them at round 1 would have spared that round. The rates in
`real_departures_62k` and all durations are assumptions.

The rule for an eligible answer is unchanged. Each departure is recorded in its terms, and in doubt as eligible:

| Departure | Recorded as | Rejected |
|---|---|---|
| Reload | The page load is link delay, and the new connection is the free one after a close | An absence, which would excuse every lost reload |
| Network change | Link delay until the client dials again, and the setup after a silent loss | |
| Lock | An absence | |
| Stall of one connection | Nothing, like a proxy's stall | Link delay, which would excuse a standby that does not work |

Two guards keep departures from improving the measures. A departed player's input counts as the room's last only if it
preceded the ruling and was at most 3 s late; otherwise a pass at unlock would make the room's wait negative. A locked
player gives no sample.

## What it found

The first waiting policy passed `cuvette_62k`, but had a p99 of 6.1 and 6.9 s here. Of the 64 rulings that took over 3 s,
about 58 awaited a crashed browser for 8.2 s. At 0.1% of the players in a round, that alone decides the p99, because a
player's room has over 100 players on average. Awaiting a crash like a closed page gave 2.4 s.

We first guessed that the slow rooms awaited vanished players without a standby. `bench/explain_waits.py` had blamed the most
recent event in each room, and that is often a player who vanished at the prompt. Only listing every missing player showed the crashes.

That figure did not last: three runs of commit 8066d810 had a p99 of 10.7 to 11.0 s. The cause is commit 6bbd891b, which made the
alarm more sensitive: one run gave 2,474 ms before it, and one 10,699 ms with it. The slow rooms cluster by primary and round,
and await players who have a standby, which pointed to [false alarms](alarm-census.md). They did not appear with 10,000 players.

The generator also had a fault of its own. To start round 1 sooner, it kept the cap on link delay until a player's standby had
joined. Nodes took that round trip of 220 ms for the usual one, and flagged 63 to 66 of 180 honest winners in
`slow_link_failover`, against 8 to 17. We first blamed the hedge. The cap now ends with the first welcome.
