# A paused outbox relay was never replaced

Found by an independent tester (a model). A relay was paused while PostgreSQL was sending it rows, and held its lock without limit.

**Cause.** The only timeout was that of an idle session. A backend that waits for its client within a statement is not idle, and `statement_timeout` does not interrupt it.

**Fix.** A waiting relay ends the lock holder's session if that has waited for its client in a statement that began 30 s ago. `tcp_user_timeout` covers relays of another role.
The tester also suspected that an operator's open transaction on a failing row stops all keys. It did; the relay now skips locked rows when it records results.

**Two regressions of that fix,** found by another tester: a role without the right to end sessions never got the lock, and two relays on a link below 13 Mbit/s ended each other during one large read. The right is now tested, and a statement reads about 1 MiB.

**Tests.** `OutboxTest`: `waitsForLockWithRoleThatMayEndNoSession`, `readsLargeRowsInSeveralStatements`, `replacesRelayThatStallsWithinStatement` and `relaysOtherAccountWhileOperatorLocksFailingRow`.
