# Commits were resent while they only waited behind larger ones

Found by a developer (a model). `LoadModel` never reset `acceptedCount`, so `AdmissionControlTest` compared 7 s of enqueues with 90% of 3 s of capacity.
With the reset, callers without a retry limit got 89% on some seeds.

**Cause.** A store request's deadline allowed for its own size, but not for the requests ahead of it. Whenever a window opened, as after a probe, the small
request behind the burst became overdue, and its shards resent all unconfirmed commits: 8 to 34 times in 3 s.

**Fix.** The deadline also counts up to 256 KiB of the requests in flight. On the same 40 seeds nothing is resent, and the worst one reaches 99%.

**Cost.** With over 32 KiB in flight, a lost request that no later one overtakes is resent up to 105 ms later.

Running 100 seeds then showed further faults:

| Seed | Cause | Fix |
|---|---|---|
| 13 | `FloodDetector` counted a probe's duration but not its demand, and so missed a flood for 3 s. | It skips that time. |
| 16 | After a cold start, jitter ended the bulk window's growth at once, and a load that fitted stayed a flood for 13 s. | A probe that finds the store much faster leaves the base at 1.5 times its result. Ending the flood instead failed on two other seeds. |
| 62 | A probe that corrected a high base restarted the growth of a window that was already too large. | Only a small window restarts. |

**Tests.** `AdmissionControlTest.keepsItsThroughputAndRecoversWhenCallersTimeOutAndRetryWithoutLimit` and `ColdStartSeedsTest`, with unchanged limits.

The remaining seeds, and a replacement of the fix for seed 16, are in [admission-control-seeds.md](../overload/admission-control-seeds.md).
