# Fairness keys

## Problem

One merchant's 200,000 payouts made the other merchants of that queue wait 23 s at the median, because a partition leases in the order of task IDs.
Turns must also hold for a backlog on disk and after a takeover, with memory that does not depend on the number of keys.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| An index by key, and a cursor that visits the keys in turn | Exact, but each turn of a key that is not in memory is a scan, and it needs a second kind of paging with its own races against uncommitted changes. |
| A round per task, assigned at the enqueue | A batch that is delayed until midnight gets rounds that have passed by then, and so runs ahead of everybody. |
| A round per task, with a stored row per key for its last round | Exact, but every transition to `ready` may have to wait for a read, and each commit writes a row per active key. |
| A count-min sketch of the last rounds | It overestimates, so a small merchant that collides with a batch waits behind that batch. |
| A round per task, assigned when it becomes ready, with the last rounds in a bounded cache | Chosen. The order is in the index rows, so the existing paging serves it. Forgetting a key underestimates, which costs the others one task per round. |

## Design

- A ranked task has a second index row. The index by task ID stays complete, so listings, purges, ages and recovery are unchanged.
- A new key joins the next round. In the current one, a stream of new keys would keep that round from ending, and starve every batch.
- A key is removed from the cache with its last task, so the cache is nearly empty while workers keep up.
- The partition's record has the key with the latest round. So a batch that is still being enqueued keeps its position through a takeover.

## The batch's enqueues

The first benchmark, on a busy shared machine, gave the other merchants a p99 of 23 ms beside a batch that was sent at 20,000 tasks/s, but 126 ms beside one that was sent
without a limit. Nearly all of that was the latency of their own enqueues. The deterministic load model (`FairAdmissionTest`) separates the causes. Its store commits 5,000 tasks/s, the healthy p99 is 9.5 ms, and a handler takes 20 ms.

| The others' p99 in ms, with this many pending enqueues of the batch | 100 | 500 | 2,000 |
|---|---|---|---|
| Admission in arrival order | 40 | 99 | 283 |
| Admission in turns by fairness key (kept) | 40 | 103 | 133 |
| The same, without the first second | 28 | 103 | 130 |
| The same, with such a queue as bulk work (not kept) | 28 | 69 | 55 |
| Once the batch is enqueued | 30 | 31 | 31 |

The first guess, that the wait for admission was the whole delay, was wrong: the rest is the total window, which the batch fills.
Bulk work has a smaller window, but a queue that catches up after a stall would then count as bulk work too, and the target of 39 ms was still missed.

## Enqueues behind a backlog

On an idle machine, an unpaced batch still gave the others a p99 of 69 ms, against a target of 28. The suspects were its large commits and its spill, but the total window explains it: that holds the latency at
3 × base + 30 ms, and the others' enqueue p99 was 42 ms.

The earlier attempt had made the whole queue bulk work, so no regular work was left to yield to. Now only the enqueues of a key with a page of ready tasks are, in a second flow of their queue. Their delay costs no dispatch latency, because those tasks wait anyway.
They do not count as a bulk majority, which would raise the bulk window's target again. After 0.5 s, or near the limit on waiting enqueues, only the total window holds them, so that yielding causes no refusal.

In the model, with 2,000 pending enqueues, the others' p99 over the first 4 s fell from 133 to 82 ms. By single seconds, it is 48 ms in the first, before the backlog has a page, and 24 to 31 ms after that.

Three runs of `bench fairness --slots 240 --probe-seconds 4` on an idle 32-core machine gave the others a p99 of 21.4, 16.8 and 16.9 ms, against targets of 29.1, 28.4 and 29.5. Their enqueue p99 was 10 to 12 ms, and their p99.9 of dispatch 28 to 57 ms.
The batch took 2.8 to 2.9 s to enqueue instead of 1.2 s. The earlier figures are from a single run on another occasion, not from alternating runs.

## CPU cost of keys, limits and feeds

One build ran `peak` at 40,000 tasks/s on 18 cores, alternately without and with the features, each time on a new cluster, for 24 s of warm-up and 12 s of measurement. Queues, workers and hot keys were scaled with the rate, to 133,000, 5,400 and 2,700.
With the features, all tasks had one of 1,000 fairness keys, and the first 300 queues, 51% of the Zipf weight, had a consumed feed and a `maxLeased` of 10,000.

| Server CPU per task in µs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without | 221.2 | 219.5 | 217.3 |
| With | 234.8 | 237.5 | 250.8 |

The medians differ by 8.2%, against a goal of 15%. The third pair differs by 15.4%; its second run had 0.73 cores of steal, and its first none. At this rate a plain task costs far more than at the highest one, where the same added cost would be a larger share.
In a profile of a broker at 5,000 tasks/s, feeds had 77 of 1,110 samples, limits 49 and fairness keys 31. The limits no longer build a message per lease; that change was not measured alone. The gateway still parses and encodes each event again.

## Tasks that leave early

A cancelled, paused or inheriting task leaves a vacant round, and no index leads to its key's next task. Only the last option was built.

| Option | Result |
|---|---|
| One turn per round for the oldest task | It helps only if the key's task is the oldest of the partition, and lets a retry overtake its key. |
| A second index by key | Exact, but a further row for every task with a key. |
| Exact ranges of vacant rounds per key | Cancellations in random order need memory per task. |
| Rank the whole partition again | Each trigger reads the whole backlog, and a threshold relative to its size would miss a small merchant's gap. |
| Per key, the first vacant round and a count; a scan near the current round moves the later tasks up | Chosen. The count also shows when all rounds up to the key's last are vacant, in any order of removal. Keys without gaps cost nothing. |

The partition's record now keeps the current round even without ranked tasks, because the cache can outlive an eviction.
Without these changes, `FairnessModelTest` failed in 29 of 30 seeds, and the stricter `FairTurns` in 4 of the simulation's first 200.
