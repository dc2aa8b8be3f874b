# The garbage collector

## Problem

After the [commit path](commit-path.md) was rebuilt, a node still used twice the floor's CPU in a burst, and the profile was
flat: mostly cache and TLB misses. ZGC adds to these. Its heap is shared memory, which gets no transparent huge pages under
the usual kernel settings. It has no compressed references, C1 expands a barrier at every reference load, and its director
thread wakes 100 times a second, which was 10 of an idle node's 129 ms.

An [earlier trial](separate-machines.md) had rejected G1, because its pauses fell into bursts.

## Options

Interleaved on one machine, medians of 7 or 8 rounds of one run; CPU in ms for 2 s.

| Collector | 3,906 players: burst / idle | 1,302 players: burst / idle | Note |
|---|---|---|---|
| ZGC | 398 / 103 | 218 / 91 | |
| Shenandoah | 473 / 123 | | Its control thread polls every millisecond |
| Shenandoah, polling every 100 ms, no pacing | | 196 / 76 | Not in every vendor's JDK |
| Serial | 339 / 97 | | One pause raised the p99 lag from 32 to 120 ms |
| **G1** | | **177 / 70** | With a pre-touched heap |

On 64 machines, without pre-touching, G1 gained less: from 1.97 to 1.80 times the floor in a burst, and from 1.48 to 1.28 idle.

## Keeping pauses out of bursts

`CollectionScheduler` fills the eden space with garbage once the node is quiet and that space is over a third full, which
starts an ordinary young collection of 10 to 40 ms. `System.gc` would be simpler, but if every collection is an explicit
concurrent one, G1 never reaches its mixed collections and old garbage accumulates.

A fixed young generation would be too small for a large room or too large for an idle node. The free ratios and the marking
threshold in `node-jvm.options` keep it at about three times the live heap: 150 to 185 MB for 3,906 players.

A wrong step: turning off class unloading, to shorten a 46 ms remark pause, made the metaspace threshold start two full
collections of up to 99 ms. `MetaspaceSize` now lies above the classes' size.

## Cost

A node that is never quiet pauses whenever eden is full. Beside a room of 100,000, pauses take 8 to 25 ms, and up to 84 ms
after its mass join. ZGC was no better there; see [large-rooms.md](large-rooms.md).

A node's proportional set size was 423, 460 and 435 MiB, against 627, 319 and 438 with 0.2.0.
