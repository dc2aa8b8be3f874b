# A certificate with a long number could not be verified

- **Found by** a model tester of the host API.
- **Symptom.** `verify` rejected a genuine certificate whose prompt had 1,500 digits, or an exponent beyond 32 bits.
- **Cause.** Nodes keep a prompt as text, but `verify` and the Java client parsed it with Jackson's default limits.
- **Fix.** They accept numbers as long as a prompt, and keep one that `BigDecimal` cannot hold as a raw value.
- **Test.** `VerifyCommandTest.acceptsAPromptWithAnyNumber`, `PlayerCodecTest.decodesTheLongestNumberAndNameOfAPrompt`.
