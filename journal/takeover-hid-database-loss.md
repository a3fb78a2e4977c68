# A takeover hid a database's loss from a running broker

Found by an independent tester (a model).

**How it showed.** The server started on an earlier copy of its files, and a shard's owner reconnected seconds after another broker. Both stayed ready, without 5 confirmed tasks.

**Cause.** The owner compared its commits with the current lease, whose epoch and sequence the other broker had meanwhile raised beyond them.

**Fix.** Each broker counts its commits in a row of its own, which no takeover changes; see [undetected-database-loss.md](undetected-database-loss.md), also for the cost.
The first fix copied all leases at each server start, and let other brokers serve until the owner reconnected.
Letting all brokers poll all leases was rejected: after a crash a primary shows commits that its standby lacks, so a lossless failover could be refused.

**Test.** `DataLossDetectorTest.recordsLossAfterAnotherClientHasReusedSequence`.
