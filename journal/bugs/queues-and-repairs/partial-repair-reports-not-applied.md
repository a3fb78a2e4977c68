# A partly applied repair reported "not applied"

**Found by** an independent tester (a model).

**How it showed.** The broker stopped between two pages. `repairTasks` threw `UNAVAILABLE`, and `task cancel --all` exited with 6. The advised repeat cancelled 100 released successors.

**Cause.** The last page's error stood for the whole repair, and its position was lost.

**Fix.** Once a task may have been repaired, both SDKs report any failure as `OUTCOME_UNKNOWN`, and the command line as status 7. The error names the request ID with which a repeat
keeps the [selection](../sqs/repeated-purge-deletes-later-messages.md); the command line takes it as `--request-id`.

**Cost.** Brokers of 0.4.0 refuse the new SDKs' repairs, so upgrade the brokers first.

**Test.** `FenceqAdminTest`, `IncompleteCommandTest` and the TypeScript SDK's `admin.test.js`.
