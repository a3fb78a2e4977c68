# One task key in a partition and its ancestor broke repeats and purges

**Found by** an independent tester (a model). In a split group, a debit and a credit had one task key and two ordering keys. The repeat of the debit
got `TASK_KEY_CONFLICT`, and a purge repeated one page without end.

**Cause.** Every path took the first task with that key on the lineage for the one that was meant. An ancestor compared a passing enqueue with another account's task.
A repair by filter asked the newest partition first, whichever partition had listed the task. Reading the code showed two more cases: the later partition refused a repeat whose task was in the ancestor,
and so did a look-up by `contentDigest`. Another tester saw the ancestor report its conflict before a missing predecessor.

**Fix.** Other content is a conflict only if no partition of the lineage has the task itself. An ancestor passes its conflict on, and the last partition decides. A look-up goes on after a conflict.
A repair by filter goes to the partition that has listed the task.

**Cost.** A real conflict visits the whole lineage. A repair by filter saves the search.

**Test.** `SplitIdentityTest`.
