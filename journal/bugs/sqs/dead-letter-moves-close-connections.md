# Concurrent dead-letter moves closed connections without an answer

**Found by** an independent tester (a model).

**How it showed.** With 40 consumers that moved messages of 1 MB on a heap of 512 MiB, a few receives ended with a closed connection.

**Cause.** A receive holds its messages until their copies are committed. Beyond the output budget, the broker took that for unread output.

**Fix.** A call that has no response yet gets `OUTCOME_UNKNOWN`, and keeps its connection.

**Cost.** None.

**Test.** `LargeResponsesTest`.
