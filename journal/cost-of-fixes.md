# What the fixes of 0.4.1 cost together

`reference` (40,000 queues, 6,000 workers, 30,000 tasks/s, 0.5% store timeouts) ran on a new `cluster up` for 20 s of warm-up and 30 s of measurement, on a 32-vCPU AMD EPYC
virtual machine with JDK 17. The two builds alternated, in the order of the table. Every run completed the offered load, with no failed enqueue and no violation in 1,500,376 tasks.

| Build | Dispatch p50 / p99 / p99.9 (ms) | Server CPU per task (µs) | Steal (cores) |
|---|---|---|---|
| 0.4.0 (00f5f9f) | 5.00 / 20.06 / 27.81 | 252.6 | 3.50 |
| ead904b | 4.92 / 31.92 / 46.98 | 262.1 | 3.51 |
| 0.4.0 | 3.87 / 21.34 / 72.90 | 260.4 | 2.41 |
| ead904b | 2.82 / 10.13 / 18.50 | 278.1 | 0.65 |
| 0.4.0 | 2.47 / 7.26 / 13.16 | 272.5 | 0.25 |
| ead904b | 2.33 / 7.97 / 43.65 | 273.2 | 0.05 |
| 0.4.0 | 10.40 / 32.66 / 49.57 | 241.3 | 6.67 |
| 0dc0be4 | 2.74 / 8.97 / 15.82 | 284.3 | 0.36 |
| 0.4.0 | 2.51 / 8.62 / 40.80 | 277.3 | 0.10 |
| 0dc0be4 | 2.71 / 11.62 / 31.49 | 283.2 | 0.21 |
| 0.4.0 | 2.54 / 7.18 / 12.20 | 278.1 | 0.13 |
| 0dc0be4 | 2.37 / 7.94 / 13.13 | 275.3 | 0.04 |
| 0.4.0 | 4.77 / 21.92 / 37.70 | 279.5 | 2.38 |
| fcbb8fb | 3.59 / 13.63 / 22.13 | 299.4 | 0.82 |
| 0.4.0 | 4.82 / 18.08 / 28.51 | 285.1 | 1.93 |
| fcbb8fb | 3.06 / 13.11 / 26.37 | 296.6 | 0.35 |
| 0.4.0 | 2.82 / 86.08 / 150.27 | 289.3 | 0.04 |
| fcbb8fb | 2.58 / 19.65 / 36.93 | 288.7 | 0.02 |
| 0.4.0 | 2.32 / 7.54 / 38.56 | 270.3 | 0.14 |
| 873debc | 2.52 / 9.03 / 33.22 | 276.5 | 0.19 |
| 0.4.0 | 2.11 / 5.19 / 8.94 | 262.6 | 0.02 |
| 873debc | 2.22 / 6.22 / 14.74 | 272.7 | 0.02 |
| 0.4.0 | 2.16 / 5.60 / 13.58 | 264.2 | 0.02 |
| 873debc | 2.46 / 8.16 / 15.69 | 277.9 | 0.08 |

Latency follows the steal, so the earlier runs do not separate the builds. ead904b, 0dc0be4 and fcbb8fb have successively more of the fixes, and each ran on another machine of that type.
Their median CPU times are 5%, 2% and 4% above those of 0.4.0, and the ranges overlap. The host of 873debc was quiet: its median CPU time is 5% higher, and its median p50 and p99 are 0.3 and 2.6 ms higher. No fix was measured alone.
