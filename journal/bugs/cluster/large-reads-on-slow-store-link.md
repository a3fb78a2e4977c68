# Large payloads were not delivered over a slow link from the store

**Found by** an independent tester (a model). Over a link of 1 MB/s, 12 pollers received none of 20 payloads of 1 MB in 55 s. One poller received all.

**Cause.** An owner reads many payloads at once. The store's client drops each request after 3 s and ignores its late result, and the repeat waits behind the earlier copies.

**Fix.**

- The built-in store's client does not count the time in which one incomplete frame occupies the connection. A silent link, or a busy and fast one, times out as before.
- Rows of 128 KiB or more have their own read pipeline. It allows two unanswered requests at first, one more after each punctual result, and one after a late or failed one.

The first change alone delivered the 20 payloads in 36 s, but only 23 of 40 to 40 pollers in 75 s: the results of commits waited behind all reads, so polls ended before their hand-outs.
A limit within the common read pipeline delayed small reads too. Leases whose polls had ended were then not released, presumably because the release outlasted its 5 s.

**Cost.** On a fast link, an owner needs a few round trips to reach its full rate of large reads, also after a late one. No format changes.
A payload must still cross the link within a poll's wait plus 5 s. The first late read can still be sent twice. PostgreSQL and relayed connections keep their fixed timeouts.

**Tests.** `SlowStoreLinkScenarioTest` and `RaftStoreClientTest.awaitsAResultWhoseTransferOutlastsTheTimeout`. On real processes, the 20 payloads arrive in 22 s.
