# A reconciled queue lost its labels

**Found by** an independent tester (a model).

**How it showed.** A queue was changed during a backup. After the restore it had no SQS attributes, and 19 of 20 confirmed messages were discarded as duplicates.

**Cause.** The catalog adopted a partition's newer descriptor, and partitions store no labels.

**Fix.** The catalog keeps its labels, and backups are of one instant. A queue whose creation the catalog lost still returns without labels, because no shard has them.

**Cost.** None.

**Test.** `DataLossTest.keepsTheLabelsOfAQueueWhoseChangeTheCatalogLost`.
