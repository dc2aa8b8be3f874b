# Moderation cases that are limits, not bugs

Release 0.4.0 listed these as known issues. In each, two histories give the deciding party the same input and need opposite results.

| Case | The two histories | Choice |
|---|---|---|
| An answer forged after the ruling is reported as a late winner | One client pressed at 250 ms, and its link stalled from the prompt until after the ruling. The other stopped responding at the prompt, read the ruling, and claimed 250 ms. Both send the same bytes at the same times, because a client need not acknowledge a frame that it has read, and a second token shows the ruling too | Reported. That holds a payout for review and changes no winner. Ignoring it would hide an honest player's loss |
| A player over 1 s slower than a disqualified bot has already passed | The press at 110 ms is a bot's, or an honest player's. The frames are equal, and the disqualification can follow the ruling by any time. The first history needs collection for the whole window, and the second is promised a ruling after 1 s | The limit stays. `trailing_ms` raises it. Reopening would change a ruling, and ask players who have seen the answer |
| Disqualifying a player whose answer was erased gets 404 | Of two erased players, the first answered late, or the second did. The stores are equal byte for byte, which is what the erasure promises. The call must resolve the entry in one history only | 404, which is an explicit refusal. The winner stays doubtful |
| An erased spectator keeps a connection | Of two spectators on a node that is cut off, the first was erased, or the second was. A primary that starts from a snapshot has equal files in both | Neither is closed. Listing every viewer would store more IDs than the erasure removes. The token stays valid in any case, so the connection grants nothing |
| One certificate of an open room cannot show that no judgement followed | A judgement followed the signature, or none did. An offline verifier holds the same bytes | `verify` prints `final=false`. A certificate from after the close is final |

`KnownLimitsTest`, `KnownTimingIssuesTest`, `KnownModerationIssuesTest` and `VerifyCommandTest` reproduce them. The earlier notes are
[on the bot](../bugs/disqualified-bot-leaves-no-winner.md), [the erased late winner](../bugs/erased-late-winner.md), [the spectator](../bugs/replay-after-removal.md)
and [certificates](../bugs/superseded-certificate.md).

A leave without any connection stays a known issue. It costs a wait and a seat, never a result, and a new message could fix it.
