# A takeover copied every leased payload before it served

**Found by** an independent tester (a model).

**How it showed.** With 6,000 leases of 2,500 bytes and 25 Mbit/s to the store, a rolling restart failed enqueues for 12 s.

**Cause.** A lease stayed combined until it ended, and its row included the payload.

**Fix.** A body above 512 bytes has its ordinary row from the start, and a shard keeps only one page of leases combined for longer than a second. The same restart delayed enqueues by 0.3 s.

**Cost.** Two more mutations for a task with such a body. The further leases write their ordinary rows. Brokers of 0.5.0 cannot read the new combined rows, which the row format 5 covers.

**Test.** `CombinedTaskTest.writesALargePayloadOnceDespiteATakeover` and `keepsOnePageOfOldLeasesCombined`.
