# Timed-out requests filled the heap during a store outage

**Found by** an independent tester (a model).

**How it showed.** With the store down and 1,000 enqueues a second, a broker's heap grew by 3.3 MiB/s until it exited.

**Cause.** An operation that timed out was answered, which freed its admission share, but stayed among the waiters of its rows. Their reads were retried without end.

**Fix.** An ended operation leaves the waiters of rows, bodies and successor pages. A row that only its read pins is evicted, and a read without a live key is not sent.
A lease has at most one notice that awaits a commit. Scans and searches were already bounded by their memory reservations.

**Cost.** Two small objects per read.

**Test.** `StoreOutageTest`.
