# The room list omitted a new shard

Found by a model tester of the host clients.

**Symptom.** A node that was paused while the cluster grew listed 14 of 20 rooms, and ended with a null `next`.

**Cause.** The lists of rooms and of feed partitions took the shard IDs from the node's cached map.

**Fix.** Both first confirm the map with the control group. The confirmation now tries each control member and waits for
the missing changes, for up to 3 s, so that a map change or a control election gives no 503.

**Cost.** One request to the control group for each page. Without a control majority both lists get 503: a feed consumer
continues with its known partitions, but a new one waits.

**Test.** `HostApiTest.listsRoomsAndPartitionsOnlyFromAConfirmedMap`.
