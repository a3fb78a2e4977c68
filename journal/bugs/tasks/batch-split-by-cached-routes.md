# A batch was split by outdated routes

**Found by.** An independent tester (a model).

**How it showed.** A queue was created again in another queue's ordering group. On a broker with the old route, the batch
[charge, refund] of one key committed the refund first, or alone. Separately, an invalid task failed a valid task of another
group that had the same ordering key.

**Cause.** `BatchEnqueue` split a key's tasks by the groups of cached routes. An owner verifies the routes within one
request, but nothing verified the split. Validation ran before the groups were known.

**Fix.** Before it separates tasks of one key, the gateway reads their queues from the catalog, and retries accept only those
queue IDs. An invalid task fails only its group. A task whose queue does not exist still fails all tasks with its key: its
group is unknown, and a mistyped charge must not let its refund pass.

**Cost.** A batch that has one ordering key in several groups waits for a commit of the catalog, and is refused while the
catalog is unavailable. Other batches are unchanged.

**Test.** `BatchEnqueueTest`.
