# A group kept no leader while every fsync took over 1 s (open)

Found by a developer (a model). With a delay of 1.1 s in each fsync of all three replicas, a group that lost its leader kept no new one for the 200 s observed. Release 0.4.0 stalls too.

**Cause.** An election succeeds only after about ten terms of backoff, which take a minute. The winner's first request resets that backoff on all replicas.
The leader then hears from no majority within 1 s, and steps down.

**Not fixed.** The attempt added the election's backoff to a new leader's timeout. The store still stalled in both runs: in the inspected one, a follower deposed the leader about 2 s later.
Followers probably need to keep the backoff too, which would slow the next failover after split votes.

The code suggests further causes, none of them tested. A replica saves its term or vote with several fsyncs under the library's lock, and a voter does so twice.
A leader's request waits for that lock on the event loop, so the replica can be silent for longer than the 3 s after which its peers close their connections.
A fix could extend the election, vote, step-down and connection timeouts by a multiple of the last such save, which would leave failovers on fast disks unchanged.

**Test.** `ElectionPolicyTest.knownIssueKeepsTheBackoffAfterTheFirstRequestOfANewLeader` is an expected failure. It shows only the reset, not the outage.
