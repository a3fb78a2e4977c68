# A replay decides deduplication windows again

**Found by** an independent tester (a model).

**How it showed.** Two tasks with one deduplication ID, sent more than a window apart, were replayed after a restore, and the second was discarded. A task that the old cluster had discarded ran.

**Cause.** A window is judged by the time of the enqueue, and a replay does not have the original times.

**No fix is possible for the same requests.** Whether the second task was first sent 1 s or 1 h after the first, the backup and the replay are the same, but the right results differ.
Ignoring windows during a replay would run every discarded duplicate, and break the window for live producers.
The catalog's record of a running replay does not help: both histories have the same record. A fix needs the time of the first try in the request, which no request has, and SQS cannot carry.

The same holds for the message ID of SQS, and so for its idempotency key. Two sends with one deduplication ID need one ID within the window and two beyond it. An ID that depends only on the request gives
both the same, so the second payment would be dropped as a repeat. An ID that depends on the time or on earlier sends needs exactly what the restore has lost.

**What works.** The producer knows the first answers. It replays the tasks that were not discarded, without `deduplication`; docs/backup.md says so.

**Test.** `DeduplicationWindowTest.keepsBothTasksOfARecurringIdInAReplayWithoutDeduplication`. `keepsBothTasksOfARecurringIdInAReplay` is the expected failure.
