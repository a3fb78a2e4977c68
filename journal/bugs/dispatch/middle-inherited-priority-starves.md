# A task that inherited a middle priority starved

**Found by** an independent tester (a model).

**How it showed.** The oldest payout inherited 10 and got lease 1,143, behind 1,000 that inherited 50 and 142 without a priority.

**Cause.** The inheriting tasks had one index in strict priority order, and the eighth turn went only to the other tasks.

**Fix.** Each inherited priority has its own window over the same rows. The lower ones and the other tasks share the eighth turn.

**Cost.** The partition's record has a count per inherited priority. A record of 0.5.0 has none, so its inheriting tasks keep the strict order until none is left.

**Test.** `FairnessModelTest`.
