# Fencing tokens fell after an ordering group was created again

**Found by** a design audit (by a model); the manual had a warning.

**How it showed.** In the test, ID 2097152 followed 7340033 for one account, so a downstream fence would reject every new task.

**Cause.** A task ID starts with its shard's epoch, and the new group lies in other shards.

**Fix.** A deletion records its partitions' highest ID in the catalog. A new group stores that value, and an owner raises its epoch above it before it gives the group's task an ID.

**Cost.** Three additive fields. Queues that 0.4.0 has deleted are not recorded.

**Test.** `RecreatedGroupTest`. A case of `QueueDeletionScenarioTest` needs a repeated ID, and now gets it from another group that is older than the deletion; its assertions are unchanged.
