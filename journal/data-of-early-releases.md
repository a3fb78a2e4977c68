# Faults that data and SDKs before 0.5.0 keep

The [upgrade page](../docs/upgrades.md#data-and-sdks-of-earlier-releases) lists exceptions for data that early releases stored. Each was examined again, by reading (a model), for a fix in a later release.
For most, two histories that need different answers leave the same bytes, so no later program can answer both correctly.

| Case | The two histories | Why refusing both is no fix |
|---|---|---|
| A task that finished under 0.4.0 matches another ordering key in a read or in `after`. So does a task key that a release before 0.5.0 discarded. | The task had this key, or another. Its row has only a digest of key and payload together, the payload is deleted, and it may have no history entry. | The task would be reported missing to the callers with the right key, which are nearly all. |
| A made-up receipt reveals a task that finished under 0.4.0. | See [that bug](bugs/security/forged-receipt-probe.md). | A worker's repeat of its completion would fail. |
| A backup from before 0.4.1 lacks a task that a completed handler enqueued. | The handler enqueued a task after its shard was copied, or enqueued none. No row links a task to the handler that enqueued it. | Running completed tasks again would break G4, and no such backup could be restored otherwise. |
| A disk that was lost under 0.4.0 returns unnoticed. | The disk was replaced meanwhile, or was only down. Its peers saved no generation in either case. | No replica of 0.4.0 could start after the upgrade. |
| A worker on an SDK before 0.5.0 gets a corrected payload with the old idempotency key. | That SDK computes the key itself, from the queue and the two keys. | A broker could only falsify one of those, or withhold the task, which blocks its key for as long as the workers are old. |

**A group that was deleted before 0.4.1** left no record of its highest task ID, so a group of that name can get lower fencing tokens. If it has been created again already, those tokens are issued. For a later creation a fix exists: raise
the catalog's floor once to the highest epoch of all shards. It was not built, because it needs a pass over all shards that serves only clusters which ran 0.4.0.
