# A fairness key got any number of turns per round

**Found by** an independent tester (a model).

**How it showed.** With every twentieth task cancelled or inheriting, a batch got 100 leases for each lease of another merchant.

**Cause.** A key was forgotten when the task of its last round left, although it had tasks in earlier rounds.

**Fix.** The key's last round falls instead, to the last one that can still have a task. See [fairness keys](../../fairness-keys.md#tasks-that-leave-early).

**Test.** `FairnessModelTest`.
