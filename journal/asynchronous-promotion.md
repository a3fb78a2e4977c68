# Brokers resumed after an asynchronous promotion

Found by an independent tester (a model).

**How it showed.** After a lagging standby was promoted, the brokers exited, were restarted and reported `healthy`. 1,482 of 6,472 confirmed tasks were missing, and task IDs
and fencing tokens were reused.

**Cause.** An asynchronous standby got only a warning, and only the memory of a running broker knew of the loss.

**Fix.** A broker does not start beside only asynchronous standbys unless its URL accepts them. The table `fenceq.timeline` records the timeline, the OIDs and the
synchronous standbys, and each copy of the database carries that record. Every new session compares it with the server, and the stored leases with those that its broker has
seen committed. A verdict is stored in the same row and is a condition of every write. Backups ignore it, so backup and restore is the way on.

Rejected options:

- An exit status that prevents restarts helps only under systemd, and only a broker that was running.
- Raising the epochs after every promotion would invalidate receipts and move IDs above 2^53 in a lossless failover.
- Refusing a promoted standby of unknown name would stop ordinary synchronous failovers under roles without `pg_monitor`.
- Taking an unreadable `primary_conninfo` as a sign of archive recovery refused a synchronous standby that was promoted and restarted. A second tester (a model)
  found that in the first version of this fix; only an empty value counts now.
- A schema version 4 would lock out brokers of 0.4.0 during a rolling upgrade.

Losses that leave no trace in the database are the subject of [undetected-database-loss.md](undetected-database-loss.md).

**Cost.** One more statement per membership poll, and a read of one row per write statement. A lossless switchover to an
asynchronous standby, or a move by `pg_dump`, now needs a backup and restore.

**Test.** `DataLossDetectorTest`.
The tester's script was rerun with `acceptAsynchronousStandbys=true`, without which its broker no longer starts.
