# Producers that retried without a budget kept brokers overloaded

Found by an independent tester (a model).

**Symptom.** Eight brokers on three CPUs of a busy machine got tasks from plain gRPC streams, with a timeout of 0.5 s and no `timeout_millis`.
After a store pause of 5 s the producers caught up slowly or never. It is no regression, and every confirmed task was completed in each of these runs.

| Build | Tasks/s | Unconfirmed tasks 45 s after the pause |
|---|---|---|
| 0.3.0 | 14,000 | 560,000, and rising |
| Before the fix | 14,000 | 850; 622,000 and rising while a profiler slowed one broker |
| Before the fix | 20,000 | 238,000 |
| Fixed | 14,000 | 391 and 577 |
| Fixed | 20,000 | 238 and 1,669 |

24 cold brokers on six CPUs of an oversubscribed machine did not catch up with an early version of the fix, and were not tried again.

**Causes.**

- A client that retries after its own timeout does not wait for refusals, so delaying them did not slow it. Its tries took all spare CPU.
- A stream's window of 1 MiB held 3,600 requests. Once it was full, callers had timed out before their requests were read.
- Refusals of unary calls were not paced at all.

**Fix.** `InputThrottle` and `UnaryRefusalPacer`; see [the manual](../../../docs/admission-control.md). The runs above
also had [fewer resends](../cluster/resends-behind-large-requests.md).

**Cost.** While a gateway is short of CPU, the other queues of a mostly refused producer stream are slowed too. Excess unary refusals arrive up to 500 ms late.

| What failed | Result in the model |
|---|---|
| Shrinking the total window's minimum while its latency exceeds 150 ms | A store that stalls for 900 ms a second delivered as little as a fifth of a load that fitted. With an allowance for stalls (`5525e2a2`), slow owners recovered no sooner than without it. |
| A fixed unary delay of 150 ms | 100 of 800 tasks/s were handed out. |
| A unary delay of up to 1 s | Refusals still arrived 1 s after an overload. |

**Tests.** `OverloadTest` (the input window and unary refusals), `Http2HandlerTest.limitsInputWindowOfOneStreamButNotOfItsConnection`, and
`ThroughputCollapseTest.recoversWhenCallersRetryWithoutLimitOnSaturatedCpus`.
