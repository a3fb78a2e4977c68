# The outbox replaced `OUTCOME_UNKNOWN` by a later error

Found by an independent tester (a model). An enqueue's response was lost, and the next try found no broker. `last_error` then said `UNAVAILABLE`, although the task was committed.

**Fix.** Every later error mentions the unknown outcome.

**Limit.** A relay that crashes records nothing, which the manual says. Marking each row before its first try would double the relay's writes.

**Test.** `OutboxTest.keepsUnknownOutcomeInErrorOfLaterTries`.
