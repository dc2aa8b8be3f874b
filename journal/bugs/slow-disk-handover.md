# Handovers to a slow disk caused repeated elections

Found by a tester of storage.

**Symptom.** 19 elections in 40 s.

**Cause.** A failed handover was retried every 2 s.

**Fix and cost.** Optional handovers skip slow disks and back off from 5 s to 10 minutes, so leadership can stay uneven for longer.

**Test.** `PeerProbesTest`.
