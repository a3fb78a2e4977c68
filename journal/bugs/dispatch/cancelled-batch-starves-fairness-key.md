# A cancelled batch left its fairness key without turns

**Found by** an independent tester (a model).

**How it showed.** After 1,000 tasks were cancelled, the merchant's next task got lease 3,001.

**Cause.** A task's round is fixed when it becomes ready, and nothing closed the rounds that earlier tasks had left.

**Fix.** A scan moves the key's later tasks into those rounds (`RoundGaps`). See [fairness keys](../../fairness-keys.md#tasks-that-leave-early).

**Cost.** Each task behind a gap of four rounds or more is written once more.

**Test.** `FairnessModelTest`.
