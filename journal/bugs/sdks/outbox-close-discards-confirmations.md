# A change of the outbox relay ran tasks again

Found by an independent tester (a model), with a task key retention of 10 s. A relay was closed under load, and the next started 25 s later: 1,240 of 2,000 tasks ran twice. A paused relay, which is replaced after 30 s, had the same effect.

**Cause.** `close` ended the database session first, and then let the client commit the rows in flight.

**Fix.** `close` records those results first. It releases its lock before that wait; another tester showed that all keys otherwise wait for a row that is being retried.

**Not fixable for a crash or pause.** A relay that stops just before an enqueue's commit, and one that stops just after it, leave the same tables. Once the task has run and its key has expired, fenceq has the same rows in both cases too.
Sending the row again can then duplicate it, and not sending it can lose it. So the retention must exceed the longest time without a relay, as for any producer; the default is 7 days.

**Tests.** `OutboxTest`: `recordsEveryEnqueuedRowBeforeCloseReturns` and `replacesClosingRelayWhileItRetriesRow`.
