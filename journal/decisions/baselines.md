# Baseline servers

**Problem.** A latency figure means little without a floor and a familiar alternative, measured by the same generator.

## Decisions

- **One process for each core, each owning whole rooms.** A threaded C server would hit the limit of 20,000 open files.
  `SO_REUSEPORT`, or Socket.IO's cluster adapter, would scatter a room over processes and add a message between
  processes to every answer. Routing by room is the faster arrangement for both, so it is the fair one.
- **The floor coalesces.** It sends once for each socket after an epoll batch, so a room's last receipts share a `send`
  with the ruling. It does not hold receipts back to save writes.
- **Both send pings**, because Fairbuzz's probes are part of its frame mix.
- **Socket.IO's framing is a Netty handler in the generator**, so the players, link model and checker are the same code
  for all three systems. It costs the generator one copy of each outgoing frame.

## What went wrong

The first version awaited every seated player until a fixed deadline. With 0.1% of players vanishing in each round, the
C server's mean ruling wait on `fairness_10k` was 1,519 ms, because a vanished player delayed every later question. That
would have flattered Fairbuzz. Both baselines now skip a player who missed a deadline, until that player sends a frame.

## First check

On 3 server cores with 11,532 fiber players, two runs each: 108 us of CPU for each answer in C and 319 us in Socket.IO,
idle pings included, with median service lags of 5 to 31 ms and 68 to 83 ms. The generator's lag was too high for the
tails to count.

## An unequal generator

`bench/compare` passed `--server-cpus` to the generator only for Fairbuzz. Against the baselines it therefore ran 8
unpinned event loops in place of 16 pinned ones, and could not keep up with the C server. With equal generators, the C
server's p99 service lag on `burst_fiber_62k` is 41 ms, not 96 to 159 ms. Earlier ratios to it flattered Fairbuzz.
