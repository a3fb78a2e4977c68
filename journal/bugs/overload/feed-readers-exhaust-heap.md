# Waiting feed readers exhausted the heap

**Found by** an independent tester (a model). A thousand readers waited on the idle feed of 1,024 partitions, and a broker with 192 MiB stopped.
The same tester noticed by reading that a page can exceed its size by one event per partition, which a gRPC client might refuse at every try.

**Cause.** A reader keeps a position and a watch for each partition, but admission charged only the bytes of its request.

**Fix.** A reader reserves its partitions at its gateway until it is answered, and gets `OVERLOADED` if the budget is used up. Readers of up to 8 partitions are exempt, so that large groups
cannot exclude them. A page ends before the partition that would take it beyond 3 MiB.

**Cost.** A broker serves at most about 440 concurrent readers of 1,024 partitions.

**Test.** `FeedLimitTest`.
