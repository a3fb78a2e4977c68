# A retry storm on many streams outlasted its cause

Found by an independent tester (a model).

**Symptom.** After an 8 s pause of the store at 60% load, 2,400 plain gRPC streams that retried after 300 ms held completions at 5 to 59% for over 30 s. Workers' streams got no frame for seconds.

**Cause.** The budgets of refusals were per stream, and together exceeded what the CPUs could refuse. A gateway read every connection in each iteration, so no try was answered before its timeout.

**Fix.** A gateway limits the waste of all streams together. It suspends the retrying ones by flow control, and resumes them in turn. [The design](../../retry-storms.md) has the options and the measurements.

**Cost.** A suspended stream's other queues and queries wait too. During an outage only a few streams a second resume at each gateway. After a suspension, 50 ms of a stream's enqueues are refused.

**Still open.** The window of a stream that shares its connection cannot be taken back. That case was not measured.

**Tests.** `RetryStormTest`, `OverloadTest.pausesProducersThatExceedTheRefusalBudgetOnlyTogether`, and `Http2HandlerTest` for the windows.
