# Failed enqueues that were repeated in order committed in another order

Found by an independent tester (a model).

**Symptom.** In an outage `authorize` failed, `charge` was rejected, a repeat of `authorize` failed, and `refund` was rejected. Repeated in
that order, they ran as authorize, refund, charge, in both SDKs.

**Cause.** The markers of rejected calls were dropped when the repeat of the failed one was sent. `charge` then had no position, and
`refund` had one.

**Fix.** A task's first call fixes its position, which stays until the task is committed or the key is resumed. `KeySequencer` keeps one
`TaskPosition` per task, shared by all its calls, instead of one entry per call.

**Cost.** A rejected task now suspends its key like any failed one. A program that repeats only the first failed task, and drops the
rejected ones, must call `resumeOrderingKey`. Each keyed enqueue costs one more object and map entry.

**Test.** `ProducerOrderPropertyTest` and `producer-order.test.js` check seeded histories against a model of the rule: calls, duplicates,
atomic batches, full buffers, timeouts, late commits, repeats in any order, resumptions and the shutdown.

Not built: dropping the rejected positions once the first failed task is committed, as 0.4.0 intended. A new call from another thread, or a
repeat out of turn, would still overtake a rejected task.
