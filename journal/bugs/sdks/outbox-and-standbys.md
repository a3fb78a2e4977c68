# The outbox enqueued rows of a standby, and rows that a synchronous standby lacked

**Found by** an independent tester (a model).

**How it showed.** A relay that had reached a lagging standby repeated completed tasks, beside the active one. And after a crash of the primary, a relay enqueued a transaction that the failover to a synchronous standby then lost.

**Cause.** Advisory locks work on a standby, and are local to it. A primary shows a commit whose wait for the standby a crash or a cancellation has ended.

**Fix.** A relay does not become active on a standby. If the server names synchronous standbys, the relay commits a write between its read of new rows and their first try, which waits for them.

**Cost.** With such standbys, one synchronous commit per page. That commit would end the locks on refused rows, so new rows can wait for those for about 2 s. Neither was measured.

**Tests.** `OutboxTest`: `relayDoesNotBecomeActiveOnStandby` and `enqueuesNoRowThatSynchronousStandbyLacks`.

A second tester showed that `client_min_messages = error` hid the warning of a cancelled wait. The relay now sets that parameter itself (`OutboxTest.noticesCancelledWaitForStandbyAlthoughDatabaseHidesWarnings`).
