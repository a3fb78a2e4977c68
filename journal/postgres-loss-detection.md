# Which PostgreSQL servers brokers accept

A PostgreSQL server can come back without confirmed commits: a lagging standby is promoted, an archive is recovered, or an old copy starts. Independent testers (models) found all the failures below.

## The problem

Without any check, brokers reported `healthy` after an asynchronous promotion. 1,482 of 6,472 confirmed tasks were missing, and task IDs and fencing tokens were reused.

Release 0.4.1 answered case by case. It accepted a changed server unless one of six tests on its settings and WAL offsets refused it, so everything unknown was accepted.

| Test of 0.4.1 | How it failed |
|---|---|
| Compare the `application_name` in `primary_conninfo` with the recorded synchronous standbys | It accepted an asynchronous standby, with 10 of 60 tasks, if the role could not read the setting, the setting had been reset, or both standbys had the default name. It refused a synchronous one whose name came from `PGAPPNAME`, a service file or an encoded URI. |
| A `restore_command`, and no receive LSN or a replay that ends with a segment | It refused a synchronous standby that restarted around its promotion. |
| A new timeline, and no synchronous standby | It refused a primary that had restarted in standby mode. |
| `synchronous_standby_names` is set | `pg_receivewal` counted as a standby, and a formerly synchronous standby was accepted. |
| A commit under another URL is a loss only if it falls into an outage of this database | A return from a copy passed for a trial run, and a trial run could get the original refused. |

Every refusal was permanent, and only a backup and a restore into another database ended it.

## The rule

A witness (a broker's process or its state file) that misses a commit stores a verdict, under any URL. A server with a new identity also needs proof that it was synchronous: the replicated record says that every standby was.
A backup and a standby that stopped long ago carry the same record, so it counts only if the deciding broker was writing at the end, or the server was running then and received its last WAL by streaming.

Without that proof nothing is stored, so a broker that has kept running can still end the refusal. `store recover --store URL` ends any refusal in place, with the steps of a restore.

Release 0.5.0 also accepted a server on which every listed witness had found its last commit. [That lost tasks](bugs/postgresql/promotion-with-unlisted-witness.md), because the list comes from the server that is in doubt.

A standby is a WAL receiver without a database that reports a replay position, which excludes subscribers, backups and archivers under any name. That needs `pg_read_all_stats`.
The timeline now comes from the control file, because Amazon Aurora is reported to refuse the WAL functions. No test ran on Aurora; one revokes those functions.

## Rejected

| Option | Why |
|---|---|
| The proof only with a witness | It would close the second gap below, but a site that fails with all its brokers would need a recovery and a replay although its standby lost nothing. |
| Confirm nothing once the synchronous standby is no longer awaited | It stops the cluster when an operator or a failover manager gives up a dead standby. |
| Count only a witness that saw the server fail | A broker cannot tell a failed server from a cut link. |
| Accept a dump whose witnesses confirm it | One table says nothing about a partial dump or a subscription that is still copying. |
| A restore's marker at every unverified start | A reboot would invalidate all receipts, move IDs above 2^53 and start tasks at attempt 200,000,000. |
| File times from `pg_stat_file`, or the server's address | `cp -a` and snapshots keep the times, and a standby can take over an address. |
| Comparing leases instead of a counter per broker | Another broker's takeover raised the lease beyond the lost commits, and hid them. |
| Counting any state file as a witness | A file from an old backup confirmed an archive recovery that lacked 20 tasks. A file that is over 2 commits behind the database is no witness. |

## What no rule can detect

Take two histories that are equal up to an instant T. In the first, the server and all brokers fail at T. In the second, brokers confirm further commits and vanish with their state directories, and
the files of T replace the server. Every byte that a remaining broker can read is the same, so it gives both one verdict. Two forms of the first history must be accepted:

- A crash, which equals an earlier copy of the files, or a standby that starts without `standby.signal`.
- The failover to the only standby, which equals that to a cascading standby, or to one that was cut off and then no longer awaited.

Unless a running broker and all other witnesses confirm a restart or a synchronous failover, all epochs rise by the milliseconds since the last stored commit, so task IDs are not reused even then.

A trial run on a copy that shares the state directory equals a move and a return, and gets the original refused until a recovery. A recovery identifies itself in the state files. Earlier files are then ignored,
and the files of a recovered copy refuse only a broker's own start: otherwise following the advice on a refused trial copy would stop the original.

## Cost

Each write statement updates one more row and writes 48 bytes to the page cache. An idle broker commits up to four times per second, and each broker start leaves one row. The membership poll has two statements for the verdict and the standbys.
The effect of the file write on the commit latency was not measured.

## Tests

`DataLossDetectorTest`, `WitnessTest` and `DatabaseRecoveryTest`. Two of the testers' scripts were adapted, because their roles could not see the standbys, so their brokers now
refuse to start. The copies grant the privilege; that of the asynchronous promotion revokes it after the start.
