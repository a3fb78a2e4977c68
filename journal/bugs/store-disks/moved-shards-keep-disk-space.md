# Moved shards kept their disk space

Found by an independent tester (a model). A nearly full set still refused enqueues after half of its shards had left. Its state had shrunk from 208 to 200 MiB.

**Cause.** Values from 768 bytes are in blob files that all shards of a group share. Those were rewritten only at three times as much garbage as live data, and garbage counts only after a compaction has met its tombstones.

**Fix.** The range of a dropped slot is compacted once the sweeper has emptied it. The next rewrite of the blobs then starts at a fifth of garbage.

**Cost.** That rewrite can write up to four bytes for each that it frees, within the compactor's third of the time.

**Test.** `DroppedSlotTest.freesTheLargeValuesOfADroppedSlotFromSharedBlobFiles`.
