# A prompt from a near node, answered through a distant one

- **Found by:** A model tester who followed up leads.
- **Symptom:** A page script with connections of 10 and 300 ms subtracted 170 ms and won unflagged.
- **Cause:** The answer was credited its own connection's round trip, whose downlink the prompt had not used.
- **Fix:** From protocol version 4, gateways report each connection's shortest round trip. The credit is at most that of the
  player's fastest prompted connection, closed ones included, plus 25 ms. The mean of the two was rejected, because it assumes
  symmetric links.
- **Test:** `UnderReportingTest.fastestPromptedConnectionLimitsTheUsualRoundTrip`.
- **Cost:** One message for each connection, and for each change of 10 ms. An honest player who changes to a slower network
  during a question can be flagged in a close race. A second token on the near node cannot be linked to the player; it never
  gives a verified win.
