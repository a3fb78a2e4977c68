# Expired events stayed on disk while another feed of their shard was busy

**Found by** an independent tester (a model). Two feeds with a retention of 5 s shared a shard, and the store grew by the second one's full rate.

**Cause.** The sweeper had one cursor per shard and column family, which passed 128 unexpired rows per visit. The first feed appended faster than that, so the cursor never left it.

**Fix.** A feed's rows expire in the order of their keys, which `LogKeys` now tells the store. The sweeper skips the rest of a feed at its first unexpired row. The feeds of a shard
also have a cursor of their own, so a backlog in another table does not delay them.

**Cost.** A shard has five ranges instead of three, and an idle step makes up to 40 seeks instead of 24.

**Test.** `ExpirySweeperTest.deletesTheExpiredRowsOfALogBehindRowsThatGrowFasterThanItsCursorAdvances`.
