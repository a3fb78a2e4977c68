# A second `close()` returned with calls pending

Found by an independent tester (a model).

**Symptom.** With a shutdown hook and try-with-resources, the second caller returned at once, so the JVM could exit before 100 enqueues were
sent.

**Cause.** `close()` returned as soon as it saw the closed flag.

**Fix.** A concurrent caller waits for the first.

**Cost.** None.

**Test.** `FenceqClientTest.concurrentCloseAlsoWaitsForPendingCalls`.
