# A broker on a database copy reached the original cluster

Found by an independent tester (a model).

**How it showed.** A broker was started on a base backup, as in a restore drill. Its first requests went to the live cluster, where its worker completed 12 of 12 tasks.

**Cause.** The copy has the same cluster ID and lists the live brokers as members. A new broker used them until its grace period of 1.5 s had ended.

**Fix.** A starting broker takes no view until every member holds its advisory lock on this server, or has been removed. Locks are never copied.

**Cost.** After all brokers were killed, the first one to start is ready up to 1.5 s later.

**Test.** `PostgresStoreTest.deliversNoMemberThatWasCopiedFromAnotherServer`.
