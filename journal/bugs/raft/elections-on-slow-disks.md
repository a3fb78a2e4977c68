# A group kept no leader while every fsync took over 1 s

Found by a developer (a model). With a delay of 1.1 s in each fsync of all three replicas, a group that lost its leader kept no new one for the 200 s observed. Release 0.4.0 stalls too.

**Cause.** An election succeeds only after about ten terms of backoff, which take a minute. The winner's first request resets that backoff on all replicas.
The leader then hears from no majority within 1 s, and steps down.

**Failed attempt.** Adding the election's backoff to a new leader's timeout did not help: a follower deposed the leader about 2 s later.

**Fix.** `SlowDiskAllowance` takes the shorter of the last two writes of a small file, which the generations cause every second. From 250 ms on, a replica adds five times that duration to
its election, vote, step-down and connection timeouts. With faster writes, and after a single stall, all timeouts are unchanged.

That alone was not enough. With three processes whose every fsync was delayed by 1.1 s, the new leader handed over again, because its disk was 1 s behind a follower's.
A leader now hands over voluntarily only to a replica that reports a fast disk.

| Build | Enqueues confirmed after the kill of the leader, sent one at a time | First confirmation |
|---|---|---|
| 0.4.1, one run of 100 s | 0 | None |
| Longer timeouts only, one run of 90 s | 12 | 24 s |
| Both changes, three runs of 100 s | 39, 42 and 38, under one leader each | 17, 10 and 19 s |

**Cost.** A follower with such a disk waits longer before it replaces a silent leader, or votes against one. A replica takes its peers' disks to be as slow as its own.

**Tests.** `RecoveryTest.electsAndKeepsALeaderWhileEveryFsyncOutlastsTheElectionTimeout` and `SlowDiskAllowanceTest`.
