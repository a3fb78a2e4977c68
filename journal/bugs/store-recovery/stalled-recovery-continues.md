# A stalled recovery continued after another had finished

A lead of an independent tester (a model), reproduced with SIGSTOP. After a second command and `backup resume`, the first one marked and paused shards of the running cluster, until it lost a race with the broker. The queue was paused again, but 36 of its 40 tasks ran.

**Cause.** It read each shard's lease just before its conditional write, so the condition always held.

**Fix.** It reads all leases, and then checks that the store still refuses brokers. It checks that again for any lease that has changed since. PostgreSQL shares the rule.

**Cost.** One more read of the leases.

**Test.** `DataLossWriterTest.stalledRecoveryChangesNothingAfterAnotherHasFinished`.
