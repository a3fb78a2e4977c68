# Failing outbox keys delayed all others

Found by an independent tester (a model). 20,000 rows whose predecessor was missing delayed a valid row of another key by 24 s, again and again.

**Cause.** The client retries a row for its whole call timeout, and those rows filled the relay's only window.

**Fix.** Rows that have failed, and batches without a result after 1 s, count in a second window. A short call timeout was rejected: every failover would mark all rows as failed, and those are sent one at a time.

**Cost and limit.** Each window has 24 instead of 32 MiB, so that both fit into the client's buffer. Over 40,000 new failing rows at once still delay the others, by one call timeout per 20,000 rows, until each has failed once.

**Test.** `OutboxTest.relaysOtherAccountWhileWindowOfRowsIsRetried`.
