# A poll was empty after its own hand-out was lost

**Found by** an independent tester (a model).

**How it showed.** The link from a poll's broker to the owner was reset while it carried the hand-out. The poll returned nothing after 80 ms, and its task was released 10 ms later.

**Cause.** The probes on the new link found the task leased. They did not await the lease notice or the release that it causes.

**Fix.** A pull that ends in doubt, and each notice, void the poll's probes. It awaits its releases, and then probes until no owner can send it another notice. So it usually returns the task, and otherwise `UNAVAILABLE`.
Failing every such poll was rejected: each waiting poll with a prefetched credit would fail after a broker's restart.

**Cost.** Such a poll takes a further round of probes, and makes each of its owners scan its leases.

**Test.** `EmptyPollScenarioTest.findsTheTaskWhoseHandOutToItWasLost`.
