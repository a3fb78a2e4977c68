# Oversized feed cursors stopped a broker

**Found by** an independent tester (a model). A token with only `read` sent 30 cursors of 1 MiB with a valid checksum, and the broker ran out of heap.

**Cause.** Each byte of such a cursor became an object, and the number of partitions was checked only after the group's look-up.

**Fix.** The shard count bounds a cursor's length before it is decoded, and its number of positions before they are created. The positions then count toward the [readers' budget](../overload/feed-readers-exhaust-heap.md).

**Test.** `FeedCursorTest`.
