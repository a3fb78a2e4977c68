# Admission control missed its limits on some seeds

Found by developers (models), who ran `AdmissionControlTest` on further seeds. Its limits, timing and workload are unchanged.

| How it showed | Cause | Fix |
|---|---|---|
| Quiet queues beside floods had over twice their p99 on 3 of 40 seeds. | At a flood's onset, a probe of the total window measured its own queueing and raised the bulk window's base. The next probe took the difference for a faster store, and left the base at 1.5 times its result. | A bulk probe first withdraws such a raise. By itself, this lowered the mean from 82% to 70% of the limit. |
| Refusals outlasted an overload of 300 queues by over 1 s on 1 of 40 seeds. | Queues that had escaped refusal kept a standing queue of up to 700 ms. While it drained, the others were refused. | After 2 s of a standing queue, regular enqueues wait at most 200 ms. |
| After a cold start with round trips of 3 to 25 ms, a load that fitted stayed refused on 2 of 30 seeds. The excessive base had hidden this. | Commits are confirmed in order, so with jitter a few more of them raise the mean latency above 1.25 times the base. The bulk window fell to 4. | The target allows for two standard deviations of the probe. |
| With that allowance, a retry storm more than doubled the p99 on 3 of 40 seeds. | A probe ended while completions of the initial burst still delayed it, at 23 ms instead of 9. | An unexpectedly high result needs four rounds. |
| After a cold start with recurring stalls, refusals lasted 12.6 s on 1 of 40 seeds. | While work waited, every stall was discounted as a gap between batches, so the target stayed below the latency. | A stall without queueing confirms the discounted ones. |
| Four equal floods whose worker had few slots got 12,672 hand-outs in 5 s instead of about 23,800, on 1 of 100 seeds. | The first 18 refusals came just before a check and missed one queue. The check shortened the other three, so the fourth was never refused, and its enqueues took most of the capacity as regular work. | At the first refusals, every queue that is among the longest and has an eighth of the waiting cost counts as refused. That seed then had 23,681, and the other 59 of seeds 1 to 60 were unchanged. |

**What failed.** For the 300 queues: halving the duration of the gateway's throttle, and letting single enqueues pass it.

**Cost.** On a store with jitter, floods can raise the mean latency of other queues to 1.75 times the base instead of 1.25. Under lasting overload, busy regular
queues are refused sooner. Neither was measured on real processes.

**The test's cost.** Ordered maps in `InMemoryState` took about a quarter of its CPU, so rows that are never scanned are now in hash maps, with identical results.
The rest of the profile is flat. A seed takes about 50 s with the optimizing compiler.

**Tests.** `AdmissionControlTest` on seeds 1 to 100, as a stage of CI, and `ColdStartSeedsTest`.

**The smallest margin.** `acceptsTheSameLoadAfterAnOutageOfAStoreWithRecurringStalls` requires 2,700 hand-outs in 2 s, long after the last refusal. The arrivals are
3,000 ± 55, and a stall can move up to 375 into the next period. So a change of the core's timing can make a seed fail there by chance.
