# A 200 ms pause hid a link's spike

**Found by** a model tester of leads. A node paused just after a prompt, while a link degraded. The prediction was 175 ms instead of
2,850, the allowance 1 s instead of 3, and the slower player won.

**Cause.** The delay estimate takes a sample's lower bound, which was the last poll before the pause. The kernel's timestamp gave
only the upper bound. Batched reads hid up to 50 ms in the same way.

**Fix.** The timestamp is also the lower bound of the frame that ends a read, unless the wall clock has stepped. Earlier frames of
one read keep the wide interval, because the kernel reports only the last segment. If a spike is hidden there, the connection still
gets the maximum allowance once it [falls silent](silent-connections.md).

**Test.** `SocketTimingTest.arrivalIsTheKernelsTimeOfTheLastSegment`.
