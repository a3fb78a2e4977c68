# A shutdown during an outage stranded tasks

Found by an independent tester (a model).

**Symptom.** A push was lost in an outage of 4 s, in which the worker was shut down. The task stayed leased for its 10 minutes beside an
idle worker, in both SDKs.

**Cause.** A stopping stream was finished 1 s after its loss, whether or not it had connected again.

**Fix.** A stream that ended with unused credits is finished only after a later one has been subscribed for 1 s. After a silent broker it
waits 6 s, because a broker that is cut off keeps its shards for 3 s, and only their next owner sends the notices. Those waits serve brokers of 0.4.0.
A later gateway withholds `unsubscribed` from a session that may have lost a hand-out, until each shard of its queues is open at an owner that has no notice left to send.

**Cost.** A shutdown takes its whole timeout while no broker is reachable, or after a lost stream while one of its shards has no owner. `abort()` does not wait.

**Test.** `WorkerSessionTest.shutdownInOutageAwaitsNextStreamAndItsNotices` and `shutdownAfterSilentStreamAwaitsNoticesOfNextOwner`;
`slow-links.test.js`.
`WorkerShutdownScenarioTest` delays the takeover by 10 s.
