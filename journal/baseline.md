# Baseline

The tag `baseline` is commit eb29a96, the first with the whole main job, its tests on real processes and a README.

```sh
STORE_TIMEOUT_RATE=0.005 bin/benchmark workloads/reference.json --warmup-seconds 22 --seconds 16
```

On an otherwise idle 32-vCPU VM with JDK 25, alternating with the code of 380e1f3. Every run kept up with 30,000 tasks/s, had no
violation, and drained.

| Round | Baseline p50 / p99 / p99.9 (ms) | CPU per task (µs) | 380e1f3 p50 / p99 / p99.9 (ms) | CPU per task (µs) |
|---|---|---|---|---|
| 1 | 4.4 / 9.8 / 14.1 | 278 | 4.3 / 11.5 / 18.5 | 246 |
| 2 | 5.1 / 13.2 / 20.6 | 288 | 4.1 / 10.1 / 15.3 | 241 |
| 3 | 4.6 / 11.1 / 23.0 | 285 | 4.1 / 9.4 / 16.0 | 242 |

CPU fell by 15% and p50 by about 0.5 ms. The p99 ranges overlap, so no gain in p99 is shown: it followed the time that the VM's
CPUs waited for the host (37 s in the later code's first run, 52 s in the baseline's second, and under 8 s in the others).

On JDK 17, the commit 8036edd, shortly before the tag, gave 6.3 / 20.4 / 33.1 ms and 294 µs in one run on a contended host.
