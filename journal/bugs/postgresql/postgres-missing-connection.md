# A broker without its writer connection kept its shards

Found by an independent tester (a model).

**How it showed.** At the role's connection limit, a broker that had lost its writer stayed ready, and 5 of 12 queues failed for ever.

**Cause.** Heartbeats have a connection of their own, so they proved nothing about the other five.

**Fix.** A broker sends heartbeats only once all of its connections have opened, and none after one has been missing for 1.5 s.

**Cost.** A broker that lacks only one of its two readers also gives up its shards.

**Test.** `PostgresStoreTest.leavesMembershipWhileOneConnectionIsMissing`.
