# Late leases

[The manual](../docs/admission-control.md#completions-go-first) describes the result.

## Problem

An overloaded cluster completed fewer tasks than one at its limit. An ordering key, like a worker's slot, serves one task per commit, so
throughput ≤ keys ÷ latency. The windows held the latency at 3 × base + 30 ms whatever the completions did. Enqueues then took the store, became
successors, and were read back later. Large batches also looked like stalls, which raised the target to over 300 ms.

A broker that counted its leases showed this. With 3,000 keys, it admitted 27,000 to 40,000 tasks/s and leased 6,500 to 12,600, over 90% of them from
rows of an earlier commit. Hardly any hand-out needed admission, so neither the windows nor the probes held them back.

## Results

`LoadModel` with 10,000 rows/s and a round trip of 2 ms. The capacity is a rate that completes without overload; it was found in steps of about 5%.
Each figure is the mean of the first 8 s, onset included, as a share of that capacity, for seeds 1 and 2.

| Keys | Capacity | Offered | Before | After |
|---|---|---|---|---|
| 50 | 3,400 | 2 × | 48%, 47% | 96%, 95% |
| 50 | 3,400 | 3 × | 21%, 19% | 96%, 94% |
| 100 | 3,700 | 2 × | 37%, 35% | 95%, 95% |
| 100 | 3,700 | 3 × | 37%, 36% | 95%, 95% |
| 300 | 4,400 | 2 × | 46%, 46% | 88%, 86% |
| 20 | 2,900 | 3 × | Not measured | 52%, 51% |

The column After precedes the last change to what a probe withholds. With 20 keys, the smallest window (32 in the model) is larger than the number of keys.

Real processes ran only on three CPUs that other load shared, with one broker and 3,000 keys, so the capacity is unknown. One run each, for 5 to 8 s:
before, 5,300 to 6,100 tasks/s completed of 25,000 to 120,000 offered; with earlier versions of the rule, 8,600 to 11,000.

## Options

| Option | Result in the model |
|---|---|
| Lower the target with the share of late leases, alone | 2,312 became 7,038 of about 7,500 tasks/s. At half of that scale it failed, because the base rose from 2.5 to 10-13 ms. |
| Also lower it below 2 × base + 4 ms while enqueues outrun the leases | 88 to 97%, but an idle store with jitter or a long round trip refused about two thirds of the enqueues of a queue with few keys. Removed. |
| Keep the base right instead: a probe also withholds successors, and the base does not follow a latency that late leases cause | 91 to 100% after the onset, and no such refusals. Chosen. |
| Tell slow workers by leases per enqueue alone | A collapsed queue looks slow too, and stays collapsed. The duration of an attempt decides instead. |
| Weight a late lease by latency ÷ that duration | Workers of 500 ms still counted by half, and the fill used 82% of the store. It is a threshold now. |
| Halve the allowance for stalls too | 7 of 20 runs with recurring stalls stayed refused. Removed. |
| Count every late lease of a ready task | A backlog beside free slots halved the throughput, and 1 or 2 of 100 cold starts stayed refused. Only leases without a spare credit count now. |
| Never withhold ready tasks in a probe | With few slots, the base rose, and half as many tasks completed. |
| Always withhold them, as before | 4 of 100 cold starts failed without the rule. In the traced one, each probe cost a part of the capacity that catching up needed. With the chosen conditions, none fails. |

**Wrong guess:** that a million keys lose throughput because tasks wait for credits. At 35,000 tasks/s, 1 to 10% of the leases were late, nearly all of
them successors: the Java SDK sends the held tasks of one key together.

A shard stored at most 1,024 leased tasks as combined rows, and `peer-wide` has 24 shards. That is 250,000 tasks/s for 100 ms, so an overload would
write ordinary rows. The limit is now 8,192. This follows from the code; its gain was not measured.

## Not solved

- The first second of an overload completes 54 to 81% of the capacity.
- A demand of 1 to 2 times the capacity alternates between a flood and catching up. In the model, the seconds with such a change lost 15 to 20%.

## Two other changes that were tried

With key filters and without the rule above, 4 of 100 seeds of the cold start kept refusing, and so did 2 of 20 seeds with a store 150 ms away. Both changes below are
in 2ae98ce7, and neither is in the product.

| Change | Result in the model |
|---|---|
| No burst of store requests once half of the allowed ones are in flight. Traces showed bursts of tiny writes that used up the limit, and then gaps of 40 to 80 ms. | The distant store passed on 20 seeds. Four other seeds of the cold start failed. |
| Also read a backlog's next page at once, valid up to the first unconfirmed change. A backlog that grows at its end drains by one page per commit: 2,816 tasks/s at a latency of 90 ms. | That limit was gone, but eight seeds failed: a standing backlog costs three rows per task, and the load did not fit then. |
| Both, without key filters | 3 of 3,800 cases failed. |

The rule for late leases alone passed all 3,800 cases with key filters, so it was kept alone. That margin is thin, because any change of timing moves a few seeds.
The limit of one page per commit remains.
