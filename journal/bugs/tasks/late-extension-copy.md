# A late extension shortened a confirmed lease

**Found by** an independent tester (a model).

**How it showed.** An extension by 2 s, or the copy of a poll or SQS receive, arrived after an extension by 60 s. A second worker had the task 2 s later.

**Cause.** An extension replaced the deadline, and a repeated poll and the exchange of a receipt are extensions.

**Fix.** An extension keeps a later deadline. SQS programs shorten a visibility timeout on purpose, so `ChangeMessageVisibility` sets `allow_shortening`, with the AWS SDK's invocation ID.
The attempt remembers its last 32 such IDs, and a copy only extends. A row per call, as for changes of queues, would have stored every heartbeat for a week.

**Cost.** A native program that shortened a lease by extending it must set `allowShortening`. A leased task stores 10 bytes per such call.

**Test.** `LateCopyTest`. The simulation's pollers extend by different durations, and `FencedAttempts` checks that no deadline falls.
`ExtremeLimitsTest` shortens its leases on purpose, and now sets the field.
