# The Java clients rejected a prompt with a long number

**Found by** a model tester of the player clients. After a prompt with 1,001 digits they reconnected without end, and a slower
player won.

**Cause.** The host API accepts a number as long as a prompt, but the frame parser kept Jackson's limit of 1,000 digits.

**Fix.** Both use `HostLimits.MAX_PROMPT_BYTES`. A long integer is never converted.

**Test.** `PlayerCodecTest.decodesTheLongestNumberAndNameOfAPrompt`.
