# Each read of an ordering key visited all combined tasks of its shard

**Found by** an independent tester (a model). No release had it: it came with the combined rows of waiting tasks.

**How it showed.** After a burst of 60,000 tasks, 1,000 `GetOrderingKey` calls blocked an owner thread for 5 s, and enqueues of other queues failed. `ListTasks` had the same cost.

**Cause.** A scan first splits the combined tasks of its page. To find them, it built the index key of every combined task of the shard or queue.

**Fix.** A task's slot also has its state and a part of its key's digest, so the search reads only the tasks that can be in the page. A task that has changed in the open commit is always read.

**Test.** `CombinedTaskScanTest`
