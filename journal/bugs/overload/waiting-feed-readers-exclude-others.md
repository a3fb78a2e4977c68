# Waiting feed readers excluded a large one for good

**Found by** the simulation, with seed 1440 at 136991ca.

**How it showed.** A reader of 9 partitions got `OVERLOADED` 95 times in a row, while a reader of 4 partitions waited again and again.

**Cause.** Small readers are never refused, but counted toward the [budget](feed-readers-exhaust-heap.md). Large readers of idle feeds could likewise hold it from one wait to the next.

**Fix.** Only large readers count. One that would be refused ends the longest wait of another, if that has lasted 5 s. That reader gets an empty page with its cursor.

**Cost.** Beyond the budget, waits are shorter than requested, and each is renewed every 5 s. Readers whose own waits are shorter than that still compete by their retries.

**Tests.** `FeedLimitTest`: `waitsOfSmallReadersRefuseNoLargeReader` and `longestWaitEndsForAReaderThatWouldBeRefused`.
