# The outbox dropped rows after a failover of its database

Found by an independent tester (a model). The application's database failed over to an asynchronous standby while rows were in flight. 168 of 200 rows that were then committed moved to the relayed table without being enqueued.

**Cause.** The promoted server reused the row IDs of the lost transaction. The relay kept its results across connections, and confirmed by ID alone.

**Fix.** A result is recorded only on the connection that read the row; otherwise the row is sent again, and its task key removes the duplicate. A confirmation also names the queue, the ordering key and the task key,
for a proxy that keeps a connection across a failover. The tables are unchanged.

**Cost.** After each lost connection, the rows in flight are sent twice. A confirmation carries three more arrays; that was not measured.

**Test.** `OutboxTest.confirmsNoRowByResultOfEarlierRowWithItsId`.
