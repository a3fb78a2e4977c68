# A takeover hid a database's loss from a running broker

Found by an independent tester (a model).

**How it showed.** The server started on an earlier copy of its files, and a shard's owner reconnected seconds after another broker. Both stayed ready, without 5 confirmed tasks.

**Cause.** The owner compared its commits with the current lease, whose epoch and sequence the other broker had meanwhile raised beyond them.

**Fix.** The first session after each server start copies every shard's epoch and sequence into `fenceq.server_starts`, before any write. A broker compares its commits with each
start that it has not verified yet. Other brokers still serve until the owner reconnects, and nothing is detected if it never does.
Letting all brokers poll all leases was rejected: after a crash a primary shows commits that its standby lacks, so a lossless failover could be refused.

**Cost.** Two more statements per new connection, and a table of 16 rows. Brokers of 0.4.0 record no start.

**Test.** `DataLossDetectorTest.recordsLossAfterAnotherClientHasReusedSequence`.
