# Empty control members found another cluster

- **Found by:** a model tester of `recover`
- **Symptom:** All three control members of five nodes lost their disks. Started empty, as `recover` advised, they exited with
  code 70 at each start. The other nodes still served their rulings.
- **Cause:** The empty members elect a leader, which draws a new cluster ID although its node has the survivors' map.
- **Fix:** A control replica that has applied no map, although its node has one, plans and confirms nothing, and reports itself as wiped.
  `recover` then starts an epoch, which adopts the newest map. Adopting it without an operator could start a second control group, if a newer map
  had moved the first. Founders also commit no first map in their first 2 s, or while a node reports one.
  Marking the group as formed does not suffice, because its replicas start before any map arrives.
- **Cost:** A new cluster with several founders forms up to 2 s later.
- **Limit:** Empty founders that no other node reaches in that time cannot tell that a cluster exists. A seed outside the founders
  [prevents that](second-founding.md).
- **Tests:** `RecoverCommandIT.controlMembersWithEmptyDisksRejoinTheOtherNodesAfterTheOverride`, `ControlRecoveryTest`.
