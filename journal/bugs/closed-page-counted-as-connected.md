# The host page counted a closed page as connected

- **Found by** a model tester of the pages.
- **Cause.** `presence` becomes `away` only when no question awaits the player, and a reload may answer until the window ends.
- **Fix.** The list of players adds `disconnected: true`, from the seat's committed end of session. `presence` keeps its meaning, on which backends rely.
- **Test.** `host-closing.spec.js`: "a page that closes in the answer window is disconnected until it returns".
- **Cost.** A second tag for the list's request, from protocol version 6.
