# A slow recall of credits cost a lost hand-out its attempt

**Found by** a developer (a model) who paused the tests' processes.

**How it showed.** With pauses of up to 2.2 s, `NodeFaultTest` once saw a second attempt of one task among 15,625.

**Cause.** Probably that a worker released a lost hand-out after 1 s, even if it only waited for a broker to return an idle slot's credit. A unit test shows that path; the one run was not repeated.

**Fix.** Both SDKs wait 5 s in that case.

**Cost.** If a push takes the idle slot meanwhile, the task reaches another worker up to 4 s later.

**Test.** `RoutingTest.awaitsSlowCreditRecallAndThenReleasesLostHandOutAsUndelivered`.
