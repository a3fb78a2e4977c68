# The outbox example kept a key suspended after its row was corrected

Found by an independent tester (a model).

**Symptom.** A row named a missing queue. After an `UPDATE` of the name, the relay still rejected every row of the key until it had a new
client.

**Cause.** The corrected row is another task, so the failed one was never committed, and the relay never resumed the key.

**Fix.** The relay resumes the key of each failed row, and enqueues a row only after its predecessor is confirmed. Resuming alone would be
wrong: with two relay threads, one could lift the suspension that protects the other's rows.

**Cost.** The rows of one key take one round trip each. Different keys still share frames.

**Test.** `OutboxTest.relaysKeyAfterItsRefusedRowIsCorrected`.
