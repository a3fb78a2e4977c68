# The advised repeat of `key cancel` cancelled the next task

**Found by** an independent tester (a model).

**How it showed.** `key cancel` exited with 7 during a store pause, and took effect. The manual advised a repeat, which cancelled the released successor.

**Cause.** The command selects the key's first task in each run, and did not name it.

**Fix.** After an unknown outcome it names the task, and both it and the manual direct the repeat to `task cancel`. With `--yes`, it refuses if the key's history has a cancellation of the last 15 minutes; otherwise its question names the task.
A second tester (a model) showed that a shorter retention removes that entry. So it also refuses if the named queue or the first task's has one.
A short retention of a third queue of the group can still hide the entry.

**Cost.** A script that cancels several tasks of one key, or any in a queue with a short retention, must name them.

**Test.** `IncompleteCommandTest.cancelsNoSuccessorIfAKeysCancellationIsRepeated`.
