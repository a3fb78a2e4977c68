# Refused waits raised no alert

An independent tester (a model) found this. Waits beyond an owner's limit got `OVERLOADED`, while `fenceq_overloaded_requests_total` stayed 0.

**Cause and fix.** `WaitingRequests` did not increment the counter, and now does. **Test.** `TaskResultTest.tooManyWaitsDelayNoTask`.

The tester filled the limit with waits whose callers had disconnected, which is [another bug](../overload/abandoned-waits.md).
