# A queue that was created again had the deleted queue's SQS attributes

**Found by.** An independent tester (a model).

**How it showed.** A queue was deleted and created again with `DeduplicationScope=messageGroup`. For 10 s another broker sent
with the old scope, so 32 of 40 confirmed messages were discarded. An old `DelaySeconds` stayed too.

**Cause.** `QueueConfigs` cached attributes by name, and nothing tied a send to the queue that they came from.

**Fix.** The cached attributes have the queue's ID, and a send carries it in `Request.expected_queue_id`. The gateway
compares it with its route, whose ID the owner already checked. If a send is refused, by that check or by a cached attribute,
the adapter reads the catalog, and runs it again if the name has another queue. A slow read can no longer replace a later one
in the cache.

**Cost.** A refused send reads the catalog once. Reading attributes no longer visits the partitions. Two additive fields in
the protocol.

**Alternatives.** Telling the other brokers of a deletion fails when that message is lost. Reading the catalog for each send
would put one shard in the path of all.

**Test.** `SqsCachedAttributesTest`.
