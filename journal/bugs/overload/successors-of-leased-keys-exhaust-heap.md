# The successors of leased ordering keys exhausted the heap

**Found by** an independent tester (a model), without a fault.

**How it showed.** Workers held 74% of the lease limit, and producers added 8 tasks for each leased key. A broker with 256 MiB exited with `OutOfMemoryError`.

**Cause.** A lease pins its ordering key's row. Each index keeps up to 8 entries whatever its budget says, each with a record copy of up to 384 bytes, so a lease could hold 4 KB that nothing limited.
The cache also counted a key that had been read with 8 such entries as 400 bytes.

**Fix.** Once minimal pages have overdrawn an index budget by twice its size, new entries keep no copy, in every kind of index. A lease charges its key's stored entries to that budget, and the cache counts them otherwise.
Unpinning the key was no option, because a combined task pins it too.

**Cost.** In that state, the promotion of a successor reads the task's row.

**Test.** `BacklogTest.keepsNoRecordCopiesOfSuccessorsFarBeyondTheIndexBudget`
