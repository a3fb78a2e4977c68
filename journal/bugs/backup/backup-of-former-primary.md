# A backup copied a restarted former primary

Found by an independent tester (a model).

**How it showed.** After a synchronous failover, the former primary restarted. `backup create` copied it, without any task since the failover, and succeeded.

**Cause.** The exporter used the URL's first primary.

**Fix.** It asks every host, and fails if two different servers are primaries. If only the former one answers, the backup has [the time of its last commit](backup-time-after-database-loss.md).
A starting broker, which exited when it refused the first primary, now tries the others. A synchronous commit as proof was rejected, because a promoted server may have no standby yet.

**Cost.** One connection per host, and 2 s for each that is silent. No backup succeeds until the former primary is stopped or left out.

**Test.** `WitnessTest.usesNoOutdatedPrimaryThatPrecedesCurrentOneInUrl`.
