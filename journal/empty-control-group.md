# Empty control members found another cluster

- **Found by:** a model tester of `recover`
- **Symptom:** All three control members of five nodes lost their disks. Started empty, as `recover` advised, they exited with
  code 70 at each start. The other nodes still served their rulings.
- **Cause:** The empty members elect a leader, which draws a new cluster ID although its node has the survivors' map.
- **Fix:** Only of the advice, which now requires a surviving control replica. The exits remain, as in 0.3.0. Not tried: treating
  the control group as formed once a node has a map.
- **Test:** `ReplicaRecoveryTest.overrideAcceptsAPeerWithoutReplicasAndReportsAGroupThatIsLost` checks the advice. The exits have no test.
