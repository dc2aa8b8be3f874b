# Status missed a failed link between two followers

- **Found by** a developer, while fixing [the leaderless follower](leaderless-follower.md).
- **Symptom.** If neither node leads a group of the other, `status` reports no risk, although the two cannot elect a successor to their leader.
- **Cause.** Followers exchange no message until an election.
- **Fix.** A follower probes the other live followers of its groups every 2 s, and its heartbeat names those that left five probes unanswered. Probing only for a status request would cost a large cluster thousands of handshakes at once.
- **Cost.** Those probes and their connections. The risk appears after about 12 s.
- **Test.** `FollowerLinkMonitorTest`, and `FollowerLinkIT` on real processes.
