# Copies from before the first entry resumed as a new store

Found by an independent tester (a model). Directories were copied right after `store init`, and restored later. The store served at once, empty, and reused a task ID.

**Cause.** Replicas without entries counted as a new group, although each knew that it was a copy.

**Fix.** A copy of a cluster's member records that entries may exist, so a majority of copies waits for `store recover`.

**Cost.** A machine image of an initialized store needs that command too. One from before `store init` does not.

**Test.** `RecoveryTest.waitsForAnOperatorOnCopiesFromBeforeTheFirstEntry`.
