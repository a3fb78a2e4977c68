# A burst of waiting tasks hung a broker in full collections

**Found by** an independent tester (a model), without a fault. No release had it: it came with the combined rows of waiting tasks.

**How it showed.** 48,500 ordering keys in as many partitions had four tasks each. One more task per key filled a heap of 256 MiB, and the timer that would have freed it no longer ran.

**Cause.** A combined task was charged 1 KB, but it also pins its partition, which takes 3 KB and could then not be evicted, and its key's first successors.

**Fix.** While an owner has more partitions than its limit, a task that must wait gets ordinary rows. The first combined successor of a key pays for the key's page, which [now has a bound](successors-of-leased-keys-exhaust-heap.md).

**Test.** `CombinedTaskTest.pinsNoPartitionsBeyondTheirLimit`. The charge for the page has no test of its own.
