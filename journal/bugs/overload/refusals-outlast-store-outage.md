# Admission control refused a load that fitted, after a store outage

Found by an independent tester (a model). With a store that stalls for 80 ms in every 100 ms, 3,000 tasks/s fitted. After a pause of 15 s, only 600 to 2,200/s were
confirmed until the producers stopped. `AdmissionControlTest` ran one seed, and its cold start failed on 9 of 100.

## Cause

The base latency is measured between stalls, so both windows took the stalls for queueing. A queue with refusals had a tighter window than before its
first refusal. `FloodDetector` compared the demand with what that window let through, so the state sustained itself.

## Fix

- A demand within the highest recent throughput (`PeakThroughput`) is no flood.
- Queues that are catching up have only the limit of regular work.
- `TotalWindow` measures recurring gaps between completions, and both targets allow for them.
- A failed release is repeated after 1 s, doubling up to 60 s, instead of after 60 s.
- The detector leaves out a probe's starts as well as its samples.

The same processes now catch up within 20 s, without a failed enqueue. Tests: `acceptsTheSameLoadAfterAnOutageOfAStoreWithRecurringStalls`
(22 of 24 runs failed before) and `stopsRefusingAfterAColdStartOfAStoreWithRecurringStalls` (3 of 30).

**Cost:** while a queue catches up, others have the latency of the total window (3 x base + 30 ms) instead of 2 x base + 12 ms. After the capacity has
fallen, a flood is isolated only once the peak has decayed, by 2% a second. `bench overload` was not measured again.

## What failed

| Try | Result in the model |
|---|---|
| Only the first two changes | With stalls of 200 in 250 ms, the total window stayed at its minimum. |
| Twice the stall as the allowance | Both round trips of an enqueue wait for a stall, so the window did not grow. |
| Averaging stalls over 0.5 s | One gap at the start of a probe raised the target by 400 ms, and enqueues outran the workers. |
| Counting small estimates | An allowance of 1 ms doubled other queues' p99 beside a flood on 1 of 20 seeds. |

## Not solved

In one of three runs of the processes on the final code, only 113 of 3,000 tasks/s were confirmed in the 15 s after the stalls began, before any outage. The machine was
oversubscribed, and the cause is unknown.
