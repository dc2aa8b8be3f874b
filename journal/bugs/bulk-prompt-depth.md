# A bulk opening refused a prompt of 32 levels

- **Found by** a model tester of the host API.
- **Cause.** The prompt's depth limit applied to every field, and so to the `body` around it.
- **Fix.** It applies to `prompt` only. Other fields have a fixed shape, and the parser's own limit bounds them.
- **Test.** `RequestDecoderTest.enforcesInclusiveLimits`.
