# An SQS action retained all its responses

**Found by** an independent tester (a model).

**How it showed.** Three receives that moved 520 messages of 1 MB to a dead-letter queue ended a broker of 512 MiB with `OutOfMemoryError`. Releasing responses from the output budget had exposed it.

**Cause.** An exchange keeps its calls until it ends, and each call kept its request and response.

**Fix.** A call drops both when it is answered.

**Cost.** None.

**Test.** `AnsweredCallMemoryTest`.
