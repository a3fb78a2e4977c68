# Abandoned waits got other callers refused

Found by an independent tester (a model).

**Symptom.** An application's HTTP timeout was shorter than its `waitMillis`, so it disconnected and retried. Its old waits filled an owner's limit, and other callers got `OVERLOADED` for up to a minute.
Disconnected feed readers did the same to a gateway's budget.

**Cause.** Nothing ended a wait at a disconnection.

**Fix.** A gateway answers the waits of disconnected callers twice a second. It names a wait for a result to the owner as it names an abandoned enqueue, and the owner removes the waiter. An owner also
removes the waiters of a link that closes.

**Cost.** A map entry per waiter, and a pass over a gateway's waits every 500 ms. A feed's watch, which readers share, still lasts for up to 30 s.

**Tests.** `TaskResultTest.abandonedWaitsRefuseNoOtherCaller` and `FeedLimitTest.disconnectedReadersRefuseNoOtherReader`.
