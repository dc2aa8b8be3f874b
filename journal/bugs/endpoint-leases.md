# A drain removed every endpoint of a token

Suspected after a failure of `MembershipUnderLoadIT`, and shown by a model tester of membership.

**Symptom.** After "safe to stop" for the three original nodes, none of the tokens issued earlier could join.

**Cause.** An issued endpoint list cannot change, and the control group knew nothing about those in use.

**Fix.** Each node reports the fallback endpoints of its tokens, with their expiry, until the map holds that lease. A drain
that would take the last endpoint of a lease out of service is refused. Lists also end with one node outside the control group,
so that a cluster that has one can replace its whole control group at once. Leasing whole lists would be exact, but a large
cluster has thousands of them.

**Cost.** Up to one more endpoint in a list. Replacing every node waits for the tokens' lifetime and a tenth more.

**Limit.** A lease takes up to one heartbeat to reach the control leader. Tokens that a host signs itself, or that a release
before 0.4.0 issued, have none, because no node knows their expiry. Until such a token joins, the cluster's state is the same with and without it,
so an exact rule is impossible, and a safe one would forbid ever replacing all nodes. Any rule ends the drains of a cluster without such a token at some time; a token that
expires later, and first joins after it, is stranded. That includes a lease for each `getRoom`, which would also let any dashboard block drains. `cluster.fallback_urls` protects such tokens. `MapPlannerTest.drainKeepsOneEndpointOfAMintedToken` is the expected failure.

**Test.** `MapPlannerTest.drainKeepsOneEndpointOfEachUnexpiredToken`.
