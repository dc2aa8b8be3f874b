# A node with an old cluster map withheld nothing

- **Found by** a model tester, by reading.
- **Symptom.** A node that started with a disk of 0.4.0 showed withheld rulings to a read-only key until it had the current map. It also opened bulk questions without withholding them.
- **Cause.** It took its cached protocol version as proof that the cluster cannot withhold a ruling.
- **Fix.** Below protocol version 5, the control group confirms the map first.
- **Test.** `StaleProtocolVersionTest`.
- **Cost.** During an upgrade from 0.4.0, those requests take a round trip to the control group, and get 503 without it.
