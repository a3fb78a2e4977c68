# A search result opened another account's task

**Found by** an independent tester (a model).

**How it showed.** Three accounts used one task key in a queue of 16 partitions. The result of a finished task opened another account's blocked task, with Retry and Cancel.

**Cause.** A finished task does not retain its ordering key, so its link had only the queue and the task key. The page took the first match.

**Fix.** `GetTask` accepts `partition`, and links carry it. The same mistake was possible over time, because a task key is free again after its retention. So the page also compares the link's ordering key and a finished task's ID. An old link that matches several tasks is refused.

**Cost.** One optional field. A task that has continued in steps has a new ID for each, so only its partition and ordering key are compared.

**Tests.** `OperatorQueryTest.readsEachTaskOfOneTaskKeyByItsPartition`, and the browser test "opens each account's own task…".
