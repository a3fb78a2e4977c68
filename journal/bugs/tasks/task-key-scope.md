# Does the scope of a task key break the promise of one task per retry?

**Found by** an independent reader of the manual (a model). The requirement is that a retry with the same task key yields exactly one task.
The manual also requires the same queue and ordering key, within the retention.

**Result: not a bug.** A retry is the same request, so it has the same queue and ordering key. Both SDKs resend the request unchanged. A request
that names another account is another payment, and confirming it as a duplicate would lose that payment. Within one partition it gets `TASK_KEY_CONFLICT`.

**Rejected.** Detecting such a reuse across partitions needs one commit on two shards, which can lie in different replica sets. Every enqueue would
then depend on two owners. A retention without end needs storage without a limit; a queue can set `taskKeyRetentionMillis`, and
[late copies](late-enqueue-copy.md) are refused. The five minutes of the SQS interface are those of Amazon SQS.

**Test.** The history checker judges every retry in the simulation and in fault runs (G1).
