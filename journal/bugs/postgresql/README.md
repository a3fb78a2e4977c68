# Bug notes: PostgreSQL

The store on PostgreSQL. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A broker on a database copy reached the original cluster](database-copy-reached-original-cluster.md)
- [A broker stayed on a refused former primary](broker-stayed-on-refused-primary.md)
- [A broker without its writer connection kept its shards](postgres-missing-connection.md)
- [A broker wrote to the new primary and read from the former one](reads-from-former-primary.md)
- [A default isolation level stopped brokers](postgres-default-isolation.md)
- [A disconnected broker blocked all starts](postgres-migration-lock.md)
- [A role's statement timeout stopped the store](postgres-statement-timeout.md)
- [A step of the database's clock disabled failover](postgres-clock-step.md)
- [A synchronous standby was refused because its synchronous peer had failed first](failover-refused-after-peer-failed.md)
- [A warning at connection time stopped a shard](postgres-connection-warning.md)
- [An unwritable state directory hid a loss](unwritable-state-directory.md)
- [Another session's open transaction slowed every commit](postgres-old-snapshot.md)
- [Behind a pooler in session mode, brokers never found the promoted standby](pooler-hides-promotion.md)
- [Brokers accepted a promoted asynchronous standby](promotion-with-unlisted-witness.md)
- [Brokers never left a former primary that kept running](brokers-stay-at-former-primary.md)
- [Statistics of an empty table stalled all queues](postgres-statistics-of-empty-table.md)
- [The expiry sweep deleted a new task](expiry-sweep-deleted-new-row.md)
- [The password file was ignored with several hosts](password-file-with-several-hosts.md)
- [The warning of a transaction ID wraparound stopped all queues](postgres-wraparound-warning.md)
- [Valid URL parameters were refused](valid-url-parameters-refused.md)
