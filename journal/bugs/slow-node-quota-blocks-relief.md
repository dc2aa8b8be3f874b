# A slightly slow node prevented the relief of a starved one

- **Found by:** a model developer, who read the detector for a cause of one report: a starved node still led after 80 s, on cores that five other jobs shared.
- **Cause:** At most an eighth of the members count as slow, which is one of three. A node that noise had made slightly slow kept that quota for at least 2 minutes, and a node 45 times slower then kept its leadership.
  That fits the report, but its run left no record of the levels, so it is not proven to be its cause.
- **Fix:** Nodes that are too slow to lead have a quota of their own, also an eighth. It now applies to nodes that were already slow, too.
- **Tests:** `LoadBalancingTest.slightlySlowNodesDoNotPreventTheReliefOfAStarvedOne` fails without the fix. `relievesAtMostAnEighthOfTheNodesOfLeadership` checks the bound.
- **Cost:** Up to a quarter of the nodes can have a reduced share.
