# A commit above 32 MiB was resent for ever

**Found by** two independent testers (models).

**How it showed.** Thousands of tasks with eight long errors each changed at once. The store refused the commit, and all shards of its owner stopped.

**Cause.** Every changed row counted as 128 bytes, and the store client reports a refusal as a timeout.

**Fix.** After each operation, the batch counts the texts and lists of the rows that it changed. `cancelSuccessors`, the only operation that could exceed a commit alone, is refused above 27 MiB.
Should a sealed commit still be too large, the tenure ends without sending it.

**Cost.** One pass over a changed task's events per operation.

**Test.** `CommitSizeTest`. Its largest commit had 16.9 MB before the fix, with a batch size of 1 MiB.
