# Producers that retried without a budget kept brokers overloaded

Found by an independent tester (a model).

**Symptom.** Eight brokers on three CPUs of a busy machine got 14,000 tasks/s from plain gRPC streams, with a timeout of 0.5 s and no `timeout_millis`.
After a store pause of 5 s the producers never caught up. It is no regression, and every confirmed task was completed in each of these runs.

| Build | Hand-outs/s, 5 to 45 s after the pause | Unconfirmed tasks after 45 s |
|---|---|---|
| 0.3.0 | 9,900 to 11,900 | 560,000, and rising |
| Fixed | 14,200 to 17,300 | 383 |

**Causes.**

- A client that retries after its own timeout does not wait for refusals, so delaying them did not slow it. Its tries took all spare CPU.
- A stream's window of 1 MiB held 3,600 requests. Once it was full, callers had timed out before their requests were read.
- The total window's minimum was more than 0.5 s of work for a slow owner, so what it accepted came back as a duplicate.
- Refusals of unary calls were not paced at all.

**Fix.** `InputThrottle`, a minimum that shrinks in `TotalWindow`, and `UnaryRefusalPacer`; see [the manual](../docs/admission-control.md). On real processes
they were measured only together.

**Cost.** While a gateway is short of CPU, the other queues of a mostly refused producer stream are slowed too. Excess unary refusals arrive up to 500 ms late.

| What failed | Result in the model |
|---|---|
| Shrinking the minimum at any latency above 150 ms | A store that stalls for 900 ms a second delivered as little as a fifth of a load that fitted. Gaps between results are now allowed for. |
| A fixed unary delay of 150 ms | 100 of 800 tasks/s were handed out. |
| A unary delay of up to 1 s | Refusals still arrived 1 s after an overload. |

**Tests.** `OverloadTest` (the input window and unary refusals), `Http2HandlerTest.limitsInputWindowOfOneStreamButNotOfItsConnection`, and in
`ThroughputCollapseTest`, `recoversWhenCallersRetryWithoutLimitOnSaturatedCpus` and `confirmsWithinTheCallersTimeoutAfterAnOutageOfASlowOwner`.
