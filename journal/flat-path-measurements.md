# What the flat path gained in a cluster

## Method

An idle 32-vCPU AMD EPYC VM ran a7faaf5 and the new build alternately, three times each, on JDK 25. Three brokers and three store nodes had 12 cores, and the
generator the other 20. The workload was `peer` with a million ordering keys and 10,000 slots per worker.

## The owner alone (8a5824e5)

100,000 tasks/s, with 11 s measured. All six histories passed. CPU time per task in µs, one figure per run:

| Threads | a7faaf5 | 8a5824e5 |
|---|---|---|
| Owners | 20.3, 20.3, 20.3 | 18.1, 18.0, 17.8 |
| Gateways | 22.6, 23.3, 22.5 | 24.8, 25.1, 25.0 |
| The store's group threads | 12.1, 12.1, 12.3 | 12.6, 12.4, 12.2 |
| **All servers** | **80.8, 76.8, 79.0** | **77.7, 77.6, 75.4** |

**The total gain is within the noise.** The owner saved 2.3 µs, about as much as [in its loop](flat-owner.md), and the gateway, which did not yet pass bytes on, lost as much.
At 170,000 tasks/s, 8a5824e5 kept up in one run (p99 77 ms, 51.5 µs), and completed 164,696 and 156,295 tasks/s in the others.

## With the gateway, SDK and store changes (e42e8dd8)

Each run rose through 50,000 and 100,000 tasks/s to a step of 60 s.

| Build | Offered tasks/s | Completed tasks/s | Dispatch p99 (ms) | Server CPU per task (µs) |
|---|---|---|---|---|
| a7faaf5 | 130,000 | 130,087; 130,101; 130,081 | 122; 29; 89 | 64; 64; 63 |
| e42e8dd8 | 180,000 | 154,971; 159,317; 157,390 | **Not held:** 6 to 10% of the enqueues failed | 50.9; 48.4; 49.5 |

The rates differ, and CPU time per task falls as batches grow, so **these rows do not show a gain.** In a further step of 5 s at 180,000 tasks/s, a7faaf5 completed 139,294,
177,982 and 129,318 tasks/s, at 67, 46 and 73 µs. The roofline is 4.5 µs.

## At equal rates (9be509ec)

These steps are short: 12 s measured at 140,000 tasks/s, and 8 s of `reference` with 0.5% store timeouts. The host took CPU from the VM in the first and third run of a7faaf5, and in the third of 9be509ec.

| | a7faaf5 | 9be509ec |
|---|---|---|
| 140,000 tasks/s: server CPU per task (µs) | 77 (fell behind), 63, 61 | **49, 47, 51** |
| 140,000 tasks/s: dispatch p99 (ms) | 4,112; 231; 36 | 33; 29; 141 |
| `reference`: server CPU per task (µs) | 293, 287, 286 | 274, 277, 284 |
| `reference`: dispatch p99 (ms) | 26.0, 7.3, 16.9 | 6.5, 7.4, 11.1 |

So all changes together save about 22% of the CPU time at a high rate, and 3% on `reference`.

## Wrong guess

That the owner's loop predicts its cost in a cluster. The loop takes 4.4 µs at best, and the same code 18 µs at 100,000 tasks/s and 12.7 µs at 170,000. The busiest thread of the store's groups
was about 72% busy at both rates in five of six runs. This suggests that a cost per batch dominates: wake-ups, system calls and cold caches. No profile of an idle cluster has confirmed that yet.

At 180,000 tasks/s the servers used under 8 of their 12 cores. `cluster up` gives each broker one owner thread and the store one group, and those threads were the busiest.
Larger batches and more of these threads are the next things to try.

## With key filters, combined rows and pacing by load

Two series of three alternating runs, with nine producers and a generator heap of 16 GiB. Each run rose through two short steps to 5 s of warm-up and 60 s measured.
2ae98ce7 lacks the rule for [late leases](late-leases.md), and has the two changes that were tried beside it.

| Build | Offered tasks/s | Dispatch p99 (ms) | Failed enqueues | Server CPU per task (µs) |
|---|---|---|---|---|
| a7faaf5 | 130,000 | 18,842; 130; 39 | 54,635; 0; 0 | 71; 65; 64 |
| 2ae98ce7 | 280,000 | 154; 58; 171 | 0; 0; 0 | 29; 27; 27 |
| a7faaf5 | 130,000 | Unbounded; 159; 27 | 227,170; 0; 0 | 75; 65; 64 |
| 58e9a93d | 300,000 | 7,205; 5,018; 119 | 35,287; 3,490; 0 | 32; 31; 25 |

In the first two runs at 300,000 tasks/s, the cluster fell seconds behind and then completed about 305,000 tasks/s; the cause of the onset was not traced.
The best short step was 330,000 tasks/s for 4 s, at 26.9 µs: 14.9 in the brokers and 12.0 in the store nodes. It used 8.9 of the 12 cores.

**The tail at a low rate became worse.** In three alternating runs of the whole `reference` workload, 23844654 had a p99 of 20 to 29 ms and a7faaf5 of 7.5 to 10.2 ms, with
equal medians. 9be509ec had no such loss in its short steps. No change since then was timed on `reference` by itself.
