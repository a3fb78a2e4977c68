# After an outage the oldest enqueues timed out while newer ones passed

Found by an independent tester (a model).

**Symptom.** After a store outage of 18 s at 70% of the capacity, over 2,000 enqueues failed at 30 s, while newer ones of the same queue
took under 1 s.

**Cause.** A refused call slept for 1 to 2 s, and then competed with new calls on equal terms.

**Fix.** An enqueue gives every second of its turns to the oldest refused call of its queue, if that is 3 s older, and takes over its
backoff. The number of tries does not change. A strict FIFO queue was not built: the client does not always know a task's partition, and one
refusing partition would stop all others.

**Cost.** While old calls of its queue are being refused, a new call can wait up to 2 s longer per try.

**Test.** `ProducerTest.confirmsOldestEnqueuesBeforeTheirTimeoutAfterOutage`; `slow-links.test.js`.
