# Admission control

This replaces the design in [overload.md](overload.md). [The manual](../docs/admission-control.md) describes the result.

## Problem

`ConcurrencyLimit` isolated one queue at a time, limited no retries, and worked for callers that had left. Producers with a short timeout and
unlimited retries collapsed a cluster for minutes. Its test failed on about one seed in ten, and had been given a random stream of its own and
longer windows.

## Designs of the window

All three used the same fair scheduler, and ran the 30 cases that `AdmissionControlTest` then had, on seeds 1 and 2, in virtual time. Commit
`14f1c1a` has them; `WorkLimit.DESIGN` selects one.

| Window | Failed of 60 | Other queues' p99 beside one flood (limit 21 ms) | Other failures |
|---|---|---|---|
| Fixed, with a quarter for bulk work | 22 | 110 ms | A distant store drained at about half of its capacity. With 128 slots, 31% was delivered. |
| Multiplied by the root of target / latency, once per generation of work | 25 | 195 and 451 ms | A generation takes up to a second under overload, so it converged only after 4 s. 300 queues got 72%. |
| Throughput times a target latency, and a second window for bulk work | 2 | Within the limit | Other queues were refused at the onset of ten floods. Chosen. |

The test has its original load again: one random stream, a drain measured for 3 s, and a recovery within 12 s. With this first version, its 18
original cases passed on seeds 1 to 100, and the retry storm failed on 5 of 10.

## What the model showed

| Failure | Change |
|---|---|
| Probing whenever the window was full delayed a healthy cluster with a round trip of 150 ms for 6 s. | A probe needs waiting work and a latency near the target. |
| A window that was still growing after the store had become slower made queues look flooded. | No demand is sampled meanwhile. |
| Beside ten floods, an equal share was below what the other queues had used before. | Queues with refusals get a quarter share. |
| The last of four equal floods to be detected got the others' shares, and so never was. Its backlog left 59% of the capacity. | Queues with the rate of a new flood get the quarter share too. Doing that on weak evidence about the queue itself starved innocent queues until they were floods. |
| A flood that shrank to one task while its workers caught up needed a second to recover. | It keeps 32. |

**Wrong guess:** that a flood can be released by comparing its demand with the rate that it had before. That rate is measured during the onset, and
was up to 2.5 times too high or low. Floods were released by mistake on 7 of 8 seeds.

## What clusters showed

`bench overload` with the servers on 12 of 32 vCPUs and JDK 25, for 8 to 10 s per case, one run each. The hosts were contended: the capacity before
and after a case differed by up to 2.4 times, so the percentages are indications.

| Observation | Change | Afterwards |
|---|---|---|
| Producers that hold 200,000 retried tasks create new keys only as fast as they are accepted, so three such queues were no flood. 199,000 tasks/s were accepted and 41,000 delivered, and other queues' p50 was 109 ms. | A queue with refusals that does not catch up is a flood too. The total window's delay fell from 50 to 30 ms. | 59,000 accepted and delivered; p50 4 ms |
| With a base of 1.6 ms, a flood whose workers were behind fell to a window of 43. | It keeps 12 ms of queueing. | Not measured alone |
| A retry storm raised quiet queues' p99 to 1,244 ms on 5 idle cores. Failures lag behind hand-outs, so a growing storm can count as a useful drain, and its target had no upper limit. | A failure cancels 8 hand-outs, and the target ends at that of the total window. | 692 ms, against 2,009 ms in 0.3.0; 400 ms on 6 cores |

`RefusalPacer` was added by reasoning, and its gain was not measured. Below capacity, the scheduler takes about 45 ns of thread CPU per enqueue, in a
loop without a shard behind it.

## From four classes of queues to two

That first version (`6f5ada7`) had preferred, regular, limited and bulk queues, a flood detector per queue, and separate rules for a general overload,
for workers that are behind, for failed attempts, for queues that resemble a flood and for a growing window. It delivered 66% at three times the
capacity. Cluster figures below are of one run each on an idle 32-vCPU VM, with 5 or 6 s per case after the onset.

| Observation | Change | Afterwards |
|---|---|---|
| An owner with one or two of the overloaded queues isolated them as floods. It cannot know the other owners' state. | The target follows the ratio of bulk to regular enqueues, not of queues. | With the next row, 93% from the SDK |
| 6,000 slots at 150,000 tasks/s allow 20 ms per commit, and the total window's target was 40. | Bulk work ends at 2 × base + 12 ms. This replaces the rule for workers that are behind. | Accepted and delivered rates are equal |
| Floods that hold a fixed number of tasks were released, and stayed "limited" at 30 to 65 ms. | Every queue with refusals is bulk work, and one detector per scheduler only selects the target. | Their latency is 17 to 19 ms |
| Under unlimited retries, the brokers' young collections took 15 to 23 ms, against 3 to 7 with the SDK. Each delayed refusal kept two objects for 1 s. | Primitive queues in `RefusalPacer` | 5 to 7 ms. With the row above, other queues' p99 fell from 73-139 to 25-73 ms. |
| A drain counted as useful bulk work, and raised live queues' p99 from 4.7 to 79 ms. | Only enqueues raise the target, so failed attempts need no rule. | Not measured alone |
| A backlog without workers had prepaid 2,048 hand-outs per partition. In the model, their burst delayed other queues by 400 ms and raised the base. | It prepays none. | The model's retry storm passes. The one on 6 cores had a p99 of 54 to 71 ms, but the earlier 400 ms were from a busy machine. |
| Beside a load of 40%, a target of base + 2.5 ms gave 3.3 to 4.9 times the healthy p99. | 1.25 × base, and at least 4 ms | 1.3 times beside three floods; 3.5 beside one; 8.3 beside ten |

| Failed | Result |
|---|---|
| Keeping a retry storm's shards out of load balancing | p99 57 and 71 ms, against 54 |
| Keeping flooded shards out of it in a general overload too | One owner carried 53,000 tasks/s and two 13,000 each, so 63% was delivered. |
| The low target in a general overload | An owner delivered 56,000 tasks/s instead of 66,000, and the p99 of otherwise idle queues was still 27 ms instead of 40, against a healthy 7. The owner's mean latency was 5 ms, and a gateway thread was 92% busy. |
| A third of the growth rate | p99 32 ms instead of 74 beside ten floods, and no change beside three. Not adopted on one run. |
| Adding the store's jitter to the target | Too few latencies are measured without bulk work to estimate it. |
| The first probe only after the slow start | It measured the slow start's overshoot, and the base was 2.4 times too high for 4 s. |
| Not resizing the bulk window while regular work waits | The model's cold start failed on 11 of 80 seeds. |
| Raising the base of bulk work only after a fourfold slowdown | A load that fitted again stayed refused on about half of the seeds. |

## Not solved

- The probe's base is biased low when the store has much jitter, because a lone commit waits for no earlier one. A flood then gets little, and a load
  that fits again is released late.
- The package still has 45 constants in 15 classes, against 51 in 16.
- The model's cold start of 3 s fails on 6 of 100 seeds with jitter, and on 3 without. The latter have no refusal in time, because the flood detector
  leaves out a probe's samples but not its starts. Leaving out both gave 5 and 0 failures, after the release's source was frozen.
- Moving shards during a general overload has not been measured. The output of the last benchmark was lost to its timeout.

## A probe at the onset of an overload

One of 100 seeds of the cold start still refused after 12 s, and four needed 11 s. In the traced one, the first probe ended after two rounds, both of which waited behind the completions of the
first burst, and set the base to 245 instead of 19 ms. The window then admitted 2 s of the slow store's work. A result above the current target now needs four rounds, as a high result of a
bulk probe already did. The slowest of the 100 seeds then took 9 s.

## Further rare failures

After other changes of the owner's timing, 4 of the 3,800 cases of 100 seeds failed. Each was traced.

| Case | Cause | Change |
|---|---|---|
| Callers that time out and retry | A bulk probe kept running after the queues had begun to catch up, when nothing is withheld. It took 88 ms of queueing for the base. | Catching up cancels the probe. |
| A round trip of 3 to 25 ms | A round is one commit, and the probe chose the lower of two, 6 ms instead of 14. | The last round counts unless it is over twice the base. |
| A store 150 ms away, two seeds | Unkeyed enqueues wait in order behind one read, and then finish at once. In the gaps, the estimate of the throughput fell by a third. | While no work waits, the estimate falls over twice the base latency. None of 300 seeds fails now. |
| Recurring stalls of 200 ms, found after these changes | The first answer after a stall ended the sample, which halved the window just before the next enqueues started. | The estimate also falls over the allowance for stalls. |

**Wrong guess** for the distant store: that bursts used up the limit on requests in flight. With half as many more, two other seeds failed.
