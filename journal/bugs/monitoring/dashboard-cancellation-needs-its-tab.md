# The dashboard's cancellation of a running task needed its tab

Found by an independent tester (a model). After a reload during the wait, the task was not cancelled and its key stayed paused. The notice advised a resume, which ran the payment.
A second cancellation hid the first one's notice, and another operator's Stop resumed the key unnoticed.

**Cause.** The page paused the key, polled, cancelled and resumed. Only the tab knew of the cancellation.

**Fix.** One request with `afterAttempt` stores the cancellation in the task's record. Every end of an attempt other than a success then closes the attempt and sets a timer, which cancels the task.
The timer keeps the hot paths free of the rows that a cancellation needs. It cancels one successor per step while the task still holds the key, so nothing runs in between and a takeover continues it.

Two more testers found three gaps: a move to an SQS dead-letter queue ignored the successors, the feed had no event for the request or its withdrawal, and a retry by filter withdrew it.

**Rejected.** Cancelling at once and delaying the successor would record a payment that succeeds as cancelled. Blocking the task would be safe, but hold the account until someone returns.

**Cost.** A field in the request, the status and the task's record (row format 5).

**Tests.** `DeferredCancellationTest`, and the browser test "cancels a leased task after its attempt…".
