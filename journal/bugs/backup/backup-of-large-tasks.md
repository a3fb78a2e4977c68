# A PostgreSQL backup of large tasks exhausted the heap

Found by an independent tester (a model). With 300 tasks of 1 MiB and a heap of 512 MiB, `backup create` exited with an `OutOfMemoryError`. Nothing was lost.

**Cause.** `PostgresExporter` fetched 128 rows at a time, whatever their size.

**Fix.** It queries the largest value of each shard and table, and fetches as many rows as fit in 8 MiB at that size, from 1 to 128. A shard's logged commits must still fit in the heap.

**Cost.** One more scan of each table, and more round trips for a shard with a value over 64 KiB. Neither was measured.

**Test.** `PostgresStoreConformanceTest.limitsTheExportsFetchSizeByTheShardsLargestValue` checks the fetch size, not the heap usage.
