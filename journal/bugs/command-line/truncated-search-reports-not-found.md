# A search that timed out reported a missing key

**Found by** an independent tester (a model).

**How it showed.** With 40,000 queues and a slow store, `fenceq search` printed "No task has the key" for an existing task, and exited with 3.

**Cause.** The command ignored `truncated` when there was no match.

**Fix.** It says that the search timed out, and exits with 7.

**Cost.** None.

**Test.** `IncompleteCommandTest.reportsAnUnknownOutcomeIfATruncatedSearchHasNoMatch`.
