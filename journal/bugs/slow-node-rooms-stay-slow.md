# The rooms of a starved node sometimes stayed slow

- **Found by:** the regression case `slow_node_keeps_its_rooms`
- **Symptom:** A minute after one node lost most of its CPU, its rooms' median wait was 357 to 726 ms in four of ten runs, against a
  limit of 300 ms. It was first taken for a regression, but 0.3.0 failed three of four runs (402 to 1,590 ms).
- **Cause:** The starved node lost its groups to elections, but stayed their preferred leader until the control leader had seen two slow
  bursts. As soon as it answered one probe, the new leaders handed the groups back. That stopped the shard again, ended its players'
  connections to other nodes, and reset the detection, which lives in the control leader's memory.
- **Fix:** An optional handover skips a node whose last lag is above 500 ms and above the present leader's, as it skips a slow disk.
  In five traced runs the shard never returned to the starved node. One of them still exceeded the limit on cores that other load
  shared, where the other nodes' rooms were as slow.
- **Cost:** Leadership returns up to a minute later to a node that was paused during a burst. A starved node can still cause elections
  in the control group, which stop no question.
- **Test:** `PeerProbesTest.optionalHandoverAvoidsAFollowerWithHighLag`, and that case.
