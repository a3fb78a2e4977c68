# A search missed an ordering key in a group of many queues

**Found by** an independent tester (a model).

**How it showed.** In a group with several partitions and over 128 queues, a search with `queue` or `prefix` found no ordering key for 8 of 10 accounts that had a task in a sibling queue.

**Cause.** A shard probed a group only through a stored partition of a searched queue, and the later queues of such a group store a partition only at its first task.

**Fix.** The gateway already lists the searched queues. For those with lazy partitions, it now probes the key's shards itself, as it does for the later partitions of a split.

**Cost.** One more round for such a search. The first fix listed one page, so a prefix of over 500 queues still missed keys. The gateway now lists all pages, one round each, and reports the result as `truncated` if that takes over 1 s.

**Test.** `SharedGroupTest.searchOfAQueueWithoutStoredPartitionsFindsTheOrderingKeysOfItsGroup` and `searchByAPrefixOfOver500QueuesFindsTheOrderingKeysOfTheirGroups`.
