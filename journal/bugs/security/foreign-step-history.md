# A status showed the errors and workers of steps beyond the scope

**Found by** an independent tester (a model). A token for `cards.*` read the error of a step in `ledger.post` through the status and the search of the
first task key.

**Cause.** All steps share one history, and the scope was checked only for the queue that the request names. Listings and repair results of a later
step showed the earlier steps in the same way.

**Fix.** The one method that builds a status removes `actor` and `detail` from the events of steps beyond the scope. A filter by error sees only the
result, so it cannot probe the text.

**Rejected.** Refusing the status: a producer must be able to follow its task to the end.

**Cost.** An owner of 0.4.0 still shows them during a rolling upgrade.

**Tests.** `ForeignTaskTest.showsErrorsAndWorkersOnlyOfStepsWithinTheScope`.
