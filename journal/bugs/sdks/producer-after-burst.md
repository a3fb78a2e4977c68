# A producer never recovered from a burst

Found by an independent tester (a model).

**Symptom.** At 70% of a 16 Mbit/s uplink, a burst of 4 s made every later enqueue fail, and the producer's memory grew.

**Cause.** Every try went into gRPC's unbounded send buffer. It timed out 15 s later and was buffered again, so each call was sent twice.
TypeScript had the same logic.

**Fix.** Requests wait in the connection, the earliest deadline first, while 1 MiB is unsent. `ResponseTimer` restarts a try's timeout
whenever the responses advance toward it, which covers the buffers of the kernel and of proxies.

**Cost.** A priority queue replaces a FIFO queue on the path of each request.

**Test.** `ProducerTest.sendsNoSecondCopyWhileEarlierRequestsAreAnswered` and
`holdsRequestsWhileLinkIsNotWritableAndThenSendsTheOldestFirst`; `slow-links.test.js`.
