# A replay of the outbox missed the rows of a closing relay

Found by an independent tester (a model), as a regression of [an earlier fix](outbox-close-discards-confirmations.md) before the release. `replayTasks` succeeded while a relay was closing,
which then recorded confirmations of the lost cluster. 4,895 of 20,000 tasks were never enqueued again.

**Cause.** A closing relay releases its lock before it records its last results, and that lock was the replay's only check.

**Fix.** It first takes a second, shared lock, which a replay needs too. That costs one statement per close.

**Test.** `OutboxTest.replacesClosingRelayWhileItRetriesRow`. It now waits for the end of the exclusive lock instead of all locks, and requires the refusal.
