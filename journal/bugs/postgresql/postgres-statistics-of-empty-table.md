# Statistics of an empty table stalled all queues

Found by an independent tester (a model).

**How it showed.** After `VACUUM ANALYZE` on a new cluster, 100,000 enqueues took over 25 s instead of 6 s, and one checkpoint 55 s, until the next automatic analysis.

**Cause.** Sessions allowed only nested loops over indexes, but left the join order open. The planner scanned the supposedly empty table, and compared each row with every key.

**Fix.** Every look-up in a table whose size varies is a `LATERAL` subquery that the planner cannot reorder, and deletes use the `ctid` that it returns. The log's truncation had the same join.

**Cost.** One more page access per deleted row.

**Test.** `StatementCostTest.scansNoTableWithStatisticsOfEmptyTables`.
