# Unknown field names froze a node

**Found by** a model tester of resource limits. One player's valid frames, each with a new name of 4,000 characters, stopped every
client event loop for 7 s.

**Cause.** `MessageFields` let Jackson canonicalize names. The factory's shared table keeps up to 6,000, and a parser that meets a
new one copies the table.

**Fix.** Names are not canonicalized, as in the host API's `JsonFields`. Jackson then has no byte parser, so a frame is decoded to
characters first. That costs a copy for joins and in the Java clients; a round's frames use `CanonicalMessageParser`. The server's
other mappers read only peers' messages and its own files.

**Test.** `PlayerCodecTest.unknownFieldNamesDoNotRaiseTheCostOfLaterFrames`.
