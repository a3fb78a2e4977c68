# A worker on a slow link held tasks without running them

Found by an independent tester (a model).

**Symptom.** At 5 Mbit/s, a task of 1 MiB stayed leased for the whole observation while the worker reconnected every 1.4 s, in both SDKs.

**Cause.** Only a complete frame counted as a sign of life, so the stream was closed while it received. The claim on the next stream
extended the lease and was cut off in the same way, without a limit.

**Fix.** Every received byte ends the silence. After three claims or confirmations that were lost or too late, the worker releases the task.

**Cost.** A release raises the attempt number. A worker that resumes a stream grants its free slots before it learns of lost
hand-outs, because waiting for the notices would delay every failover. To stay within its slots, it recalls its credits before a claim, which adds a round
trip. Without a slot for 1 s, it releases the lease unclaimed.

**Test.** `WorkerSessionTest.keepsStreamAndClaimWhileBytesOfLargeFrameArrive` and `releasesTaskWhoseClaimsNeverReturn`;
`slow-links.test.js`. `FenceqClientTest` and `grpc-link.test.js` check the real links.
`WorkerSessionTest.claimsNoLostHandOutBeyondItsSlotsAfterResuming` and `RoutingTest.claimsLostHandOutOnlyWithReturnedCredit` check the slots.
