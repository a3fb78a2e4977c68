# An overload halved the throughput

**Found by** an independent tester (a model).

**How it showed.** At three times the capacity, `bench overload --cases ALL_QUEUES` delivered 39 to 51% of the capacity. Only 15 to 20% was back 10 s later, and the command still passed.

**Causes.**

1. A task that had waited for a second cost 2.5 times as much, so a backlog sustained itself. See [tasks that wait](../../waiting-tasks.md).
2. The bulk window held the flooded queues to 1.25 times the base latency, for the sake of the benchmark's probe of 500 tasks/s. That target rises once bulk enqueues outnumber regular ones 32 to 1. But the low
   target kept them at 4,000 to 13,000 per second, below that majority.

**Fix.** Waiting tasks stay combined. The majority is judged by what the flood would get at the highest recent throughput. The command fails if less than 75% of the capacity returns.

One broker and three store nodes on 3 cores of a busy host, with a capacity of 29,000 to 34,000 tasks/s, and the generator on 3 others. All runs have the first fix, and had 96 to 112% of the capacity 10 s later.

| Offered | Without the second fix: delivered; confirmed to the producer | With it |
|---|---|---|
| 2 times the capacity | 56%; 38% | 87%; 67%, and 79%; 49% |
| 3 times | 31%; 30% | 75%; 15% |

**Cost.** Queues with less than 3% of the capacity are served at the latency of full throughput: the probe's p99 was 146 ms instead of 41 at three times the capacity. The SDK sends its oldest calls first, just before their timeout of 1 s, so at
that latency more of them time out after their commit. In the last run, which probably also saturated the generator, fewer were confirmed than before.

**Wrong guess:** that enqueues outran the leases. A trace of the owner showed no late lease during the overload, and as many leases as enqueues.

**Further causes.** On 4 CPUs, [the young generation shrank](young-generation-shrinks.md), and the SDK [sent its enqueues too late](enqueues-sent-too-late.md). With 32 slots or 20 ordering keys, enqueues did outrun the leases in `LoadModel`,
which completed 36 and 22% of its capacity and did not recover. [Pacing by leases](../../lease-pacing.md) fixed that. The model charges every mutation only in the tests that ask for it, because the bounds of the others count task rows.

**Tests.** `BulkWindowTest`, `SaturationTest.completesFourFifthsOfItsCapacityAlthoughEveryMutationIsCharged` and `OverloadRunTest`. For few slots or keys, `SaturationTest.recoversFromAnOverloadWithFewSlotsOrKeys` and `keepsTheStoreBusyWithCompletionsWithFewSlotsOrKeys`.
