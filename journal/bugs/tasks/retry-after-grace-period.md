# A call that was retried for over 5 minutes ran a finished task again

**Found by** the developer of the [request ages](../../request-age.md), and kept as a known issue.

**How it showed.** A repeat was first sent 5 s before the end of its task key's retention, and reached the owner 10 minutes later. It created a second task.

**Cause.** The row had been deleted, and a call without a row was refused only if it was older than the whole retention. That rule also used the queue's present retention, so after a raise it admitted a call whose own task was forgotten.

**Fix.** A call that is older than the grace period, and finds no row, is refused. With 5 minutes, every longer outage would then leave the keys of all repeated calls suspended until a resume. So the grace period is now a 24th of the retention.
The row stores its own, and a task that reuses the task key inherits it, because a row's expiry must never fall. The queue's descriptor keeps its lowest earlier retention, which sets the limit.

**Rejected.** A grace period as long as the retention needs no refusal, but doubles the archive. A limit that begins only once a queue is older than its retention would first show in production.

**Cost.** 4% more retained rows, and 4 bytes in each before the archive's prefix compression. A call that is repeated for over 7 hours needs a resume, or for over 5 minutes if its queue has ever had a retention below 2.4 hours.
Rows that 0.5.0 wrote still have no grace period. The simulation's check of a row's expiry now adds the row's own minutes, and `DurableEnqueue` compares those with the queue's retention.

**Tests.** `RequestAgeTest`: `callFromWithinTheRetentionCreatesNoTaskAfterTheGracePeriod`, `gracePeriodGrowsWithTheRetention`, `raisedRetentionDoesNotAdmitACallWhoseTaskIsForgotten` and `taskKeyThatIsReusedUnderALowerRetentionKeepsItsGracePeriod`.
