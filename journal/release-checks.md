# The checks of release 0.5.0

**Problem.** The testers' scripts for the bugs of 0.4.0 and 0.4.1 had not run since this release's features were added. They are not in the repository.
All runs shared a machine whose load average was 80 to 270 on 32 vCPUs.

## What they found

| Check | Finding |
|---|---|
| The script for enqueues after a store outage | [Combined rows](combined-rows.md) wrote a waiting task of 1,000 bytes twice, so enqueues timed out on a limited link. It is fixed. |
| The simulation | [A late copy of a creation undid a later deletion](bugs/queues-and-repairs/creation-copy-undoes-deletion.md). [A ready task lost a signal](bugs/tasks/signal-lost-after-eviction.md). Both are fixed. A seed costs about 0.3 core-seconds. |

All 135 scripts ran at 4b395120 and at 34401b3b. Data and backups of 0.3.0, 0.4.0 and 0.4.1 opened whole at both, on both stores, with three brokers. The README's program, compiled against the SDK of 0.4.1,
ran through the upgrade from 0.4.1, and again after each upgrade.

## Adapted scripts

| Scripts | Why | The copy |
|---|---|---|
| The promotion of an asynchronous standby; a password file with several hosts | A broker now refuses a role that cannot see the standbys. | It grants `pg_read_all_stats`. The first revokes it again before the promotion. |
| The four scripts of the outbox | The example became a library. | It calls `OutboxRelay`, with the same rows and checks. Relays can no longer share a client, so the script for that bug runs two relays. |

## Failures without a fix

| Failure | Explanation |
|---|---|
| Ordinary operations on the built-in store, once in three runs: "the hand-outs differ from the confirmations" | Probably the script's drain timeout of 90 s, at which it ended. It listed no task out of order, but its data was gone, so this is an inference. On busy CPUs, its three workers complete about half of what it enqueues, with 0.4.1 too. A traced run of the same seed delivered all 73,220 tasks in order, after a drain of 67 s. |
| A retried `DeleteQueue` got `QueueDoesNotExist`, once in three runs | An earlier try of that call had finished the deletion. 0.4.1 has the same code, and the manual now says so. |
| A store node could not bind its HTTP port, once in four runs | Another process held it, probably a test that had drawn the same port. |

48,000 further seeds ran on 76e4acc6, from 5000001 on. Three failed, and the [known issues](../docs/known-issues.md#other) list two. The third was a [false alarm](bugs/testing/false-alarms-of-two-checkers.md), which is fixed.
In 5036632, admission control refused enqueues that had queued at the owner of a hot shard. Its trace shows a new ID block, and so a commit, for about every three tasks, so that seed's tiny limits probably put the load above the capacity. No scenario confirms that.
