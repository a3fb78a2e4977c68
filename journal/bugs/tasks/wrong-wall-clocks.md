# Wall clocks that are far off

**Found by** an independent tester (a model).

**How it showed.** (1) With its clock at 2077, a broker exited at a next step. (2) After an outage, an owner whose clock was behind discarded a task whose deduplication window had ended. (3) With its clock at 1970, a broker refused a valid repeat as invalid.

**Cause.** (1) The bound on attempt numbers derives from the clock, and overflowed. (2) Shard time stops in an outage, and only the wall clock shows how long that lasted. (3) The gateway checks the limit of 365 days before deduplication.

**Fix.** (1) The bound saturates.

(2) A store node reports its wall clock with each status, and the PostgreSQL client reads the server's, both every 2 s. A window stores its end on that clock too. A later owner measures the window's age
twice, broker clock against broker clock and store clock against store clock, so a constant offset between the two is harmless. The higher age counts. If it has reached the window's length, or is over 5 s below the age in
shard time, which proves both measurements wrong, a new task key gets `UNAVAILABLE` until shard time ends the window. No window becomes shorter.

(3) The owner checks the limit, only for a new task key, and against the later of its own and the store's clock. The gateway refuses only times after the year 2199.
A `reschedule` has no stored first answer, and the gateway still checks it by its own clock.

**Open: both clocks lose time in the same outage,** each by at most its duration plus 5 s, as when one machine has the broker and the store, and resumes from its last saved time. The owner then reads
the same rows and times as after a shorter outage, in which it must answer `duplicate`. The other sources do not help:

| Source or rule | Why it was rejected |
|---|---|
| Monotonic clocks, other shards' times | They restart or stop in the same outage. |
| The gateway's clock | The SDKs send to the owner itself, so it is mostly the same clock. |
| The client's clock | Only signed SQS requests have one. |
| `UNAVAILABLE` for every window of an earlier owner | An SQS send that is retried across a failover would be refused until its window ends, and then become a second message. |

**Cost.** 8 bytes per window, in a field that 0.4.0 ignores; 8 bytes after each node status; one query per PostgreSQL client every 2 s. After a change of owner, a store clock that has jumped ahead now also causes
`UNAVAILABLE` for a recurring ID. Store nodes of 0.4.0 report no time, so with them an owner that is over 5 s further behind than the outage lasted refuses such IDs. During a rolling upgrade, an owner of 0.4.0 accepts a
time beyond 365 days from a newer gateway.

**Test.** `WrongWallClockTest` and `DeduplicationWindowTest`, whose `discardsNoTaskIfAllClocksStoodStillDuringAnOutage` is the expected failure. `reportsItsWallClock` in the conformance tests of both stores.
