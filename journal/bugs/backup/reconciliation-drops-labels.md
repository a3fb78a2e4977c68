# A reconciled queue lost its labels

**Found by** an independent tester (a model).

**How it showed.** A queue was changed during a backup. After the restore it had no SQS attributes, and 19 of 20 confirmed messages were discarded as duplicates.

**Cause.** The catalog adopted a partition's newer descriptor, and partitions store no labels.

**Fix.** The catalog keeps its labels, and backups are of one instant. That left a queue without labels if `store recover` lost its creation.
So the queue's first partition in each store group now writes them to a row that no owner loads, and the catalog recovers them from the latest such row. The store group's other partitions change only after that commit.
A copy in every partition, as in 0.3.0, took up to 32 MiB per queue.

**Cost.** A change of a queue with labels takes one more round trip, and one more commit if a store group has several of its partitions. Reads send no labels. One table and four fields, which 0.4.0 ignores;
a change that passes a broker of 0.4.0 has no copy until the queue's next change.

**Stores of 0.4.0.** Their labels have no copy, so a catalog that alone lost such a change could not recover them. A sweep was first rejected, because it had to start after the last
broker of 0.4.0 had left. Release 0.5.0 takes a full stop, so `LabelMigration` now runs once, at the catalog's broker, and the catalog records its end.

**Test.** `DataLossTest.keepsTheLabelsOfAQueueWhoseChangeTheCatalogLost`, `keepsTheLabelsOfAQueueWhoseCreationTheCatalogLost` and the four after it.
