# Two checkers raised false alarms

Runs of `chaos` and of the simulation (by models) showed these. Neither got a plain exemption, because that would also have excused real violations.

| Checker | False alarm | Check now |
|---|---|---|
| The history's call order | A task was cancelled with its predecessor, and a later call ran before its acknowledgment arrived. | After a key's first cancellation of successors, the checker keeps the IDs of its hand-outs. The late task's ID must be below that of the first later call that ran. |
| `RateLimits` | A partition's first commit held two leases, and then the limit that followed them (seed 5044167 at 76e4acc6). | That commit is exempt like any other that changes the settings, but only if an earlier version of the queue had other limits. |

With the new `RateLimits` class on the class path of 0.5.0, that seed passes.

**Tests.** `OperatorHistoryTest.allowsLateAcknowledgmentOfCancelledTaskInCallOrder` and its counterpart `detects...OutOfCallOrder`; `RateLimitsTest`. The seed's partition came from a split. Three scripted scenarios did not reproduce that commit, so the test builds it.
