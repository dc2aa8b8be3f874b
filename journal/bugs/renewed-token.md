# A refusal of the old token ended a session with a new one

**Found by** a model tester of leads. `setToken` during a join's flight left the session `unauthorized`.

**Cause.** Every close with 4001 was final.

**Fix.** A connection remembers its token. If that has been replaced, only a removal, ban or closed room is final. The Java
clients cannot renew a token.

**Test.** "joins again if the refused token has been renewed meanwhile" in `sessions.test.js`.
