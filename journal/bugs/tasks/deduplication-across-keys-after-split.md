# After a split, a deduplication ID could discard the task of another ordering key

**Found by** a model that reviewed the manual. Whether it did depended on the partitions of the two keys and on the ancestors' filters.

**Cause.** An ID had one row per partition, and any open window on the lineage counted.

**Fix.** In a split group, a window counts only for its own ordering key. If the ID's row is taken by another key, the task opens a row for the ID and its key, and the ID's row records
until when such rows exist (`WindowRows`). That also covers an SQS gateway that still has the attributes from before the split.
Always using the second form was rejected: windows from before the split last for up to a year, so every enqueue would have had to read both forms.

A group that was created with several partitions keeps the documented scope of one partition, which does not change over time.

**Cost.** An ID that two keys use at once costs another read and write. A broker of 0.5.0 would not read the new rows, so the row format is now 5.

**Test.** `SplitIdentityTest`. The simulation's `DeduplicationWindows` required one task per partition; in a split group, it now requires exactly one per ordering key.
