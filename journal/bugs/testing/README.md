# Bug notes: tests and checkers

Checks that missed a failure, and the test harness. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [CI passed without testing Python, Go and Helm](ci-skips-without-micromamba.md)
- [Five tests had become weaker](five-weakened-tests.md)
- [Runs passed with a stall of some shards](stall-of-some-shards-passed.md)
- [Runs passed with failed enqueues and stalls](runs-passed-with-failed-enqueues.md)
- [A run counted its failed enqueues, but dropped their errors](failed-enqueues-without-cause.md)
- [The simulation excused every cancelled lease in a purged queue](checker-excused-leases-after-purge.md)
- [The soak test did not judge its memory samples](soak-ignored-memory.md)
- [Two checkers raised false alarms](false-alarms-of-two-checkers.md)
- [Two disposable PostgreSQL servers could select the same port](local-postgres-port-collision.md)
- [Two relaxed checks](relaxed-status-and-watermark-checks.md)
- [The simulation could not show starvation under limits](starvation-checks-could-not-fail.md)
- [The `chaos` of CI checked too little](chaos-checked-too-little.md)
