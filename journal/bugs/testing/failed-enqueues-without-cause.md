# A run counted its failed enqueues, but dropped their errors

**Found by** a developer (a model) who tried to explain the 9,014 failed enqueues of the soak of 0.4.1.

**How it showed.** Neither the output nor the report had an error, and the count appeared only after the hour. That run's cause is therefore unknown.

**Cause.** `ProducerPool` only incremented a counter for a retryable error.

**Fix.** The progress output has the count so far and the first error of each second with a failure.

**Cost.** At most one more line a second.

**Test.** `RunStatisticsTest.reportsTheFirstEnqueueErrorOfEachIntervalOnce`.
