# Checks of 0.5.1

## How the fixes were tested

Three independent testers (models) first tried 0.5.0 for 40 to 50 minutes each, and found 24 bugs beyond the known ones. Each group of fixes then got a new tester for about 30 minutes.
Those six found 34 more. About half were regressions of the fixes, and several lost data: an age that belonged to another task of a batch, a stale standby that was promoted as lossless, and a recovery of copies that changed their original.
The fixes for those finds have had no tester of their own. [Known issues](../docs/known-issues.md) has what is open.

**What the regressions had in common.** Most added an automatic action to a narrow fix: ending another relay's session, sending a batch again, publishing addresses, or following stored addresses. The original scripts passed all the while.

A reviewer (a model) who wrote none of them read the changes of existing tests through 6947435a, and found none that hides a loss. It restored or narrowed five.
`FairTurns` still ignores up to 20 leases while a partition reads its index, so it is weaker than in 0.5.0; its strict form fails 1 of 700 seeds. In `chaos`, replica set 1 no longer fails alone.

## Testers of the faster system

Three new testers (models) tried 29f30732 for about 55 minutes each, and further ones then read and tried the fixes.

| Part | Finds | What passed |
|---|---|---|
| A history near capacity | 3, of which one discarded a confirmed task after a broker's pause | 17 histories under faults with 11 million tasks, at up to 22,000/s on 4 CPUs, through gRPC, HTTP and all SDKs, on both stores. Three had reports that it traced to its own load. |
| Takeovers and memory | 6 stalls and exhausted heaps, two of them regressions of the combined rows | An exact model of 366,000 tasks and 16 takeovers |
| Upgrade, PostgreSQL and Kubernetes | 9, none with a lost task | Upgrades after a crash under load on both stores, and the backups, standbys, outbox and SDKs of 0.5.0 |
| The fixes of requests, the outbox and PostgreSQL | 7, of which 4 are fixed | 12 failovers under load, and 40 late repeats |
| The fixes of recovery | 2. A copy of a store [overwrote its original](bugs/store-recovery/copy-joins-original.md), which is fixed. | Moves, upgrades and crashes of single replicas |
| The fixes of dispatch, admission and memory | 1 regression, which is fixed | Two histories with 337,000 tasks, and limits under faults. A third history had 7 violations of the fairness bound, which are not traced. |
| The fixes of feed records, the limit on queues, and copies | 2 minor ones, which the manual now states | 250,000 checked operations with more feeds than the budget, under faults |

The fixes for the finds of these later testers have had no tester of their own, except that for copies. Nor have those of the soak.
A reviewer (a model) read all changes of existing tests from 29f30732 through 4593de2f. It tightened one checker, restored an expected failure, and listed four issues again that had not been fully fixed.

**Leads that nobody has followed:**

- `cluster up --stores 1` on a copied directory with two replica sets failed with "the store did not answer", and stopped the nodes that `store recover` needs (seen once).
- A backup directory of 0.5.0 printed too late a time after a switchover (seen once).
- Go's worker got 40 of a possible 450 tasks/s beside Java streams, in one history.
- By reading: `replayTasks` misses a relay that is reconnecting; standbys with one name and skewed clocks may be miscounted; a starting broker may exit at a former primary's refusal; a stalled recovery may release a later one's lock.

## What the fixes cost together

`reference` with 0.5% store timeouts and JDK 25, on an idle virtual machine with 32 AMD EPYC vCPUs, alternating. Every run completed 30,000 tasks/s, and its history of 2.7 million tasks had no violation.

| Build | Dispatch p50 (ms) | p99 (ms) | Server CPU per task (µs) |
|---|---|---|---|
| 85d4e60a | 2.55; 2.55; 2.55 | 6.4; 6.8; 8.0 | 275; 274; 273 |
| f58f64fc | 2.45; 2.46; 2.50 | 6.0; 6.4; 6.5 | 273; 275; 272 |

That build precedes the fixes of priorities and of ages per task. No other workload was timed, and no fix by itself.

The same comparison after the fixes for the testers of the faster system ran on a busy host, so it shows no difference in CPU and decides nothing about latency. No run had a failed enqueue or a violation.

| Build | Dispatch p50 (ms) | p99 (ms) | Server CPU per task (µs) | Steal (cores) |
|---|---|---|---|---|
| 85d4e60a | 3.3; 8.3; 3.5 | 28; 62; 17 | 269; 260; 274 | 1.8; 4.7; 1.9 |
| 9fbeb98a | 5.7; 7.9; 8.5 | 23; 28; 100 | 273; 269; 280 | 4.2; 6.6; 5.5 |

## The scripts of known bugs

Each cell is one run of each script. No script showed its bug at 95202f75; the others gave no verdict.

| Scripts | 29f30732 | 95202f75 | Without a verdict |
|---|---|---|---|
| Losses, wrong answers and security | 58 of 60 | 58 of 60 | Two wait for a cut of an empty store, which a follower no longer writes. Copies with a fixed wait of 10 s pass. |
| Hangs, crashes and others | 48 of 51 | 49 of 51 | One never finds the relay in the state that it pauses. One starts brokers with only the new addresses of set 0; a copy that gives an address of each set, and `--other-sets`, passes. |
| The bugs of 0.4.1 | 26 of 26 | 26 of 26 | |
| The bugs of 0.4.0 | 106 of 109 | 108 of 109 | The first three passed when they ran alone and with a network. In the later one, at a load average of over 100, emptied replicas did not log their loss within 40 s. That was not traced, and 6 further runs at 9fbeb98a passed. |

At 29f30732, `store replicas` still failed after new addresses, and a third of 60,000 limited queues got no first lease. Both are fixed.

## Runs that failed

| Run | Result |
|---|---|
| CI at a load average of 95 | `chaos` had a wait of 34 s against its limit of 32 s, and `ExtremeLimitsTest` got a 503. Neither was traced. Two new dependencies between packages also broke their rules, and were removed. |
| CI at a load average of 78 | `CatchUpTest` counted two copies instead of one, which was not traced. An expected failure of `LeaseLimitScenarioTest` passed in that build and failed again in the next (138 tasks against a bound of 140), so its bug is open and any change of timing can flip it. |
| The scripts of the bugs of 0.4.0 and 0.4.1, at 42ebdb4b | 132 of 135 passed. Two could not build an earlier release without a network. In one, on CPUs that other work saturated, 22 old enqueues timed out after an outage of the store. |
| `chaos --postgres --rate 300 --seed 4` on 3 shared CPUs, at ff780fba | No violation and no refusal, but a wait of 39 s |
| CI of bd221518 on 20 shared CPUs | Only `WireFormatTest` failed, because the record of the unreleased wire version lacked four new fields. |
| CI of 299aead7 at a load average of up to 120 | `chaos` had waits of 54 s, and `CatchUpTest` again counted two copies. Neither was traced, and both passed at 2eada582. Three seeded tests failed, whose causes were fixed. |
