# Parallel attempts filled the proxy

**Found by** the regression case of [a frozen node behind one URL](single-url-frozen-node.md). On a loaded machine, 7 of 12 runs
lost one or two of 60 fastest players.

**Cause.** Each of 20 reconnecting players made 8 attempts within 700 ms. Those who noticed the failure first used up nginx's
default 512 connections, so it closed the attempts of the others.

**Options.** In a model of nginx's connection reuse, 19% of runs failed at an interval of 100 ms, 0.7% at 200 ms and none of 700 at
300 ms. Six attempts failed in 3%, because all reached the frozen node. Closing the other attempts at the first completed handshake
also worked, but would lose the player if that node were cut off.

**Fix.** Both clients dial every 300 ms, so everyone's first attempts precede anyone's last. An attempt that has completed its
handshake gets its own timeout.

**Cost.** Each attempt that reaches a frozen node delays the rejoin by 300 ms.

**Test.** `scenarios/reconnect/only-endpoint-hung-handshake.txt`, in both clients. The case then passed 20 of 20 runs.
