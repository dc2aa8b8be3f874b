# A blocked log pipe stopped a shard

**Found by** a model tester of faults known from other systems.

**Symptom.** A node whose standard error was not read won an election and never served.

**Cause.** Every thread wrote its own log messages, also before a fatal exit.

**Fix.** `LogOutput` writes on its own thread. A message waits up to 10 ms for it, and an exit 2 s.

**Cost.** Beyond a backlog of 1 MiB, messages are dropped, which the log then says.

**Test.** `LogOutputTest`, `NodeStartIT.nodeRulesAlthoughItsLogPipeIsFull`.
