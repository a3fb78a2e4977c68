# A low priority starved beside many queues of a higher one

**Found by** an independent tester (a model).

**How it showed.** Beside 900 queues of a higher priority, a queue got 2 of 2,400 leases instead of 300.

**Cause.** The lower turn searched the common rotation for a lower priority, and gave up after 64 entries.

**Fix.** The order is sorted by priority, so the lower turn needs no search. See [turns by age](../../turns-by-age.md).

**Cost.** None was measured.

**Test.** `TaskAgeTest`.
