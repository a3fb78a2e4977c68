# A discarded task key became a task

**Found by.** An independent tester (a model).

**How it showed.** An enqueue that its deduplication ID had discarded was repeated without `deduplication`, and created a
task. With another payload it got `duplicate` instead of `TASK_KEY_CONFLICT`.

**Cause.** `EnqueueOperation` read the row of a discarded task key only if the request had `deduplication`, and that row had
no content digest.

**Fix.** A partition records its first discard, and from then on every enqueue reads that row. The row has the digest.

**Cost.** One more read per enqueue in such partitions, which also stay out of the cache of idle partitions. Release 0.4.0 writes no mark, and
a second tester showed that its discarded keys still became tasks. So every partition that it has written counts as marked, and has that cost until its queue is deleted.

**Alternatives.** Reading the row in every partition would add a read to each enqueue of producers that never deduplicate.

**Test.** `DeduplicationWindowTest`.
