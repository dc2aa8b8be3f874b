# Join codes, messages and reveals

A pub could not share one link, and a host needed a fake question to tell players anything. All three features stay out of a burst unless a question asks for `reveal`.

## Join codes

| Question | Options | Choice |
|---|---|---|
| Who is a guest? | An opaque ID with a display name; the name as the ID | The name. A display name would have to travel in every ranking entry, frame and certificate |
| How does a node find the room? | An index in one shard; the shard in the code | The shard, followed by 40 random bits. No shard is needed by every join, and the code stays at 9 characters up to 32 shards |
| What identifies a retry or a returning phone? | An idempotency key; the address; a device key | A device key, stored as its hash. It also lets a ban hold a device. A venue shares one address |
| Where are look-alikes computed? | While a replica applies the record; on the API node | On the API node, with ICU4J's skeletons. The log holds the resulting keys, so an upgrade of Unicode cannot make replicas diverge. The jar adds 15 MB |
| Where is the rate limit? | The primary; each node | Each node, before the request reaches a shard. `max_players` is replicated and exact |

One skeleton is not enough. Folding the case first hides that `Ian` looks like `lan`, and a skeleton of `B0b` has a capital that must be folded again. So each name has a cased and a folded key.

A guest must never get the token of a player whom the room knows, so the record refuses such an ID. A huge game lists no invited players, and therefore has no code.
Removal is the existing ban. Freeing a name on `removePlayer` was rejected: the old token stays valid, so two people would share one seat and one score.

An erasure keeps the ID of a ranked answer, so the next guest with that name inherited its points. The erasure now reserves each ID that it keeps, and a
name is refused while its erasure is unfinished. Searching the room's results at each join would cost a read for each question, and dropping the points would change other players' ranks.

A flood of unknown codes also [delayed the first join of a valid code](../bugs/join-code-refused-in-flood.md).

## Messages

A message is stored and delivered like the media list, and both now share one `Announcer` and one set of bulk routes. Each room logs its own record, so that idempotency and erasure stay per room. The time for 4,000 rooms has not been measured.

## Reveals

The reveal is a field of the `ruling` frame. That frame is already [withheld](withheld-rulings.md) on every path, so no second channel can leak. A separate frame would also have doubled the writes of a ruling.
A room stores its counts when it applies the ruling, because a rejoin would otherwise read the whole ranking. A show reuses the counts of its ruling.
