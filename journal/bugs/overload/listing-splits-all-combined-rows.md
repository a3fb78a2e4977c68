# Listing one leased task rewrote all leases of its queue

**Found by** an independent tester (a model).

**How it showed.** A page of one task wrote 17 MB, got `UNAVAILABLE`, and stalled the shard for 9 s on a link of 15 Mbit/s.

**Cause.** A scan split the combined tasks of its whole key range, whatever its row limit.

**Fix.** It splits one page of them, and ends before the first that stays combined. Without that end, tasks that finish before the read would let the page skip others.

**Cost.** A page can be shorter than requested.

**Test.** `CombinedTaskTest.splitsOnlyTheTasksOfAListedPage`.
