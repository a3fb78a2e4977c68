# A Python worker with 64 computing handlers lost its leases

Found by an independent tester (a model).

**Symptom.** With 0.5 s of pure Python per task and a concurrency of 64, about 64 leases expired per run. With 16, none did.

**Cause.** Inferred, and not profiled: at each system call, the client's thread waits for the GIL behind every computing thread, and each lease needs several such calls. The time for one round of extensions thus grows with the square of the handlers' number.

**Fix.** A worker begins with a limit of 16 tasks. Before each poll it measures how long it waits for the GIL. The limit grows by half while there is a backlog and five waits are below 20 ms, and halves after a longer one.
Further computing handlers add no throughput anyway. A shorter switch interval was rejected: it is global, and would have to shrink with that square. A separate process for extensions was not built.

The limit cannot recall tasks. If many handlers that have been waiting all begin to compute for longer than a lease, they can still lose it.

**Cost.** While other threads keep the GIL busy, a worker runs only 16 handlers, even if those just wait. With empty handlers at a concurrency of 256, four alternating runs on 4 shared cores gave 2,000 to 2,600 tasks/s before and 2,200 to 2,800 after for `Client`, and 2,500 to 3,700 before and 2,800 to 4,000 after for `AsyncClient`.

**Test.** `test_worker_takes_more_tasks_only_while_it_gets_the_gil`.

**A regression of this fix,** found by another tester: one slow sample halved the limit to below the held tasks, and without a poll it never grew again. It now also grows while the worker is at it. `test_task_limit_grows_again_without_a_poll` shows that.
