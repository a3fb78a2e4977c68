# A shutdown during an outage stranded tasks

Found by an independent tester (a model).

**Symptom.** A push was lost in an outage of 4 s, in which the worker was shut down. The task stayed leased for its 10 minutes beside an
idle worker, in both SDKs.

**Cause.** A stopping stream was finished 1 s after its loss, whether or not it had connected again.

**Fix.** A stream that ended with unused credits is finished only after a later one has been subscribed for 1 s. After a silent broker it
waits 6 s, because a broker that is cut off keeps its shards for 3 s, and only their next owner sends the notices. A takeover that is slower
than these waits still leaves the task to its lease: the protocol has no end of the notices.

**Cost.** A shutdown takes its whole timeout while no broker is reachable. `abort()` does not wait.

**Test.** `WorkerSessionTest.shutdownInOutageAwaitsNextStreamAndItsNotices` and `shutdownAfterSilentStreamAwaitsNoticesOfNextOwner`;
`slow-links.test.js`.
`WorkerSessionTest.shutdownAwaitsNoticesOfSlowTakeover` is an expected failure.
