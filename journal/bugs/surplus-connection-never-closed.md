# A stalled connection was never replaced while questions followed without a pause

- **Found by** a model tester, by reading, and reproduced with a simulated clock.
- **Cause.** Clients closed a surplus main connection after two pings between questions. With withheld rulings, the next prompt can follow each ruling at once. A session with two main connections dials no standby.
- **Fix.** Two rulings at least 1 s apart on the oldest healthy connection prove it too, in the SDK and the Java clients.
- **Test.** The last test of `standby-phases.test.js`, and `StandbyPhasesTest`. Their other tests put every frame and close code on a standby before, during and after its promotion, and found no further fault.
- **Cost.** Such a close happens at a ruling, and not in a pause.
