# The rulings feed listed a room's part of a show as an ordinary win

- **Found by** a model tester of the clients. A backend that skips rulings with `show_id`, as the manual says, paid one winner in every room.
- **Cause.** Only the event feed had that field.
- **Fix.** The entries of the rulings feed have it too.
- **Test.** `ShowApiIT`.
