# The advised repeat of `key cancel` cancelled the next task

**Found by** an independent tester (a model).

**How it showed.** `key cancel` exited with 7 during a store pause, and took effect. The manual advised a repeat, which cancelled the released successor.

**Cause.** The command selects the key's first task in each run, and did not name it.

**Fix.** After an unknown outcome it names the task, and both it and the manual direct the repeat to `task cancel`. With `--yes`, it refuses if the key's history has a cancellation of the last 15 minutes; otherwise its question names the task.
A second tester (a model) showed that a shorter retention removes that entry. A check of the retention did not suffice: the entry has that of the task's first queue, which may be any queue of the group.
A third tester (a model) hid the entry with an owner whose clock was an hour behind the command's.
So the owner now records each cancellation of a current task in a row that expires after 15 minutes of shard time, and reports it as `recentlyCancelled`. The key's own row could not hold it, because it is deleted when the key becomes idle.
The command no longer reads the history or the retention.

**Cost.** A script that cancels several tasks of one key must name them. One more read for a key's status; one read and one row for a cancellation.

**Test.** `IncompleteCommandTest.cancelsNoSuccessorIfAKeysCancellationIsRepeated`; `RepairTest.reportsAKeysCancellationFor15MinutesWhateverTheRetention`.
