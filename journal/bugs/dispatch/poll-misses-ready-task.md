# A poll returned nothing although a task was ready

**Found by.** An independent tester (a model).

**How it showed.** Polls without a wait were empty after their queue had been created again through another broker (6 of 24),
and during a rolling restart (12 of 3,939). After a reset link, waiting polls got nothing from a queue that had been created
again.

**Cause.** A poll probed the owners of its cached route. A probe named no shard, so a shard that was loading or had moved
looked empty, and so did an owner that did not answer. An owner reports a deletion once, and only to the pools that are
subscribed at that moment.

**Fix.** A probe names its shards, and is repeated until all are open at their owners. Before a poll returns nothing, its
routes must have been read from the catalog after the pool's present subscriptions began; the pool remembers that until a
link changes or a deletion is reported. Owners report a deletion from its start on. Each new subscription schedules a
look-up, for streams and waiting polls.

**Cost.** While a shard of its queues is unavailable, a poll without tasks takes 5 s longer and gets `UNAVAILABLE` instead of
an empty list. The same holds for the catalog if the routes are unconfirmed. A poll whose queue is deleted ends with
`QUEUE_NOT_FOUND`. The added scheduled look-ups are paced to about 1,000 a second per cluster. An owner of 0.4.0 ignores a
probe's shards.

**Alternatives.** One complete round of probes still failed 1 of 3 rolling restarts, because a shard can move between its
announcement and the pull. So a poll that was told of tasks and got none probes once more.
Asking the catalog for every empty poll would send all idle polling to one shard. Naming the queue IDs in a
probe would make the owner read each idle partition.

**Test.** `EmptyPollScenarioTest`.
