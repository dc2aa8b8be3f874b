# The end of another connection discarded a client's election wait

- **Found by** a developer, from the code.
- **Symptom.** A client whose fast handshake was waiting for an election dialed every other endpoint after 1 s, not 2 s. That cost handshakes, but no answer.
- **Cause.** Every close or refusal reset the time of the next dial.
- **Fix.** The SDK and the Java client keep that time while an open attempt remains.
- **Cost.** If that attempt fails silently, the others start at the documented 2 s.
- **Test.** `scenarios/reconnect/close-during-election.txt`.
