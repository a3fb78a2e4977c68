# The search described an account with a scheduled payout as finished

**Found by** an independent tester (a model).

**How it showed.** `fenceq search` printed "has no unfinished task" for a key with a history and a payout scheduled for the next day. The runbook read that as "its tasks have finished".

**Cause.** The search skipped the scheduled tasks of a group in which it had found the key, and never said that it had found one.

**Fix.** It scans those too, and the match names one such task and its queue. `key show` says that an idle key may have scheduled tasks.

**Cost.** One additive field. With very many scheduled tasks, the search for a known key now also takes up to 2 s more, and sets `truncated`.

**Test.** `ApiCommandTest.findsTheScheduledTaskOfAKeyWhoseOtherTasksHaveFinished`.

**Follow-up.** An independent tester (a model) found that the search for a stuck account then took 2 s and was `truncated` beside 50,000 scheduled tasks. Only a key that would look finished needs that scan (`ScheduledKeySearchTest`).
