# Backup and restore

## Problem

One backup should serve both stores, and a restored cluster must reuse no task ID, receipt or fencing token, although nobody knows how far
the old one got. These options were compared by reasoning, not measured.

## Reading a shard

| Option | Why not |
|---|---|
| `Store.read` | Scans leave out the digest keys, and two pages see different states |
| Take the lease, to stop the shard | Not while serving |
| Copy RocksDB checkpoints, and use `pg_dump` | Two formats, and a restore must rewrite rows anyway |
| **`StoreExporter`, one small implementation per store** | Chosen: a RocksDB snapshot on the leader, or a read-only transaction |

A restore uses only `Store`. It acquires every shard, and its last commit renews the lease to the new epoch. Its first commit writes row
format version 0, so that brokers refuse a partial restore instead of serving part of the tasks.

## Identifiers

Adding a constant to each epoch fails when one file is restored twice. A constant plus the backup's age fails when an older file is
restored after a backup of a restored cluster. Counters therefore restart at the absolute time since 2020, in a unit that they do not
outrun on average.

Epochs alone are not enough. The fencing token is (`taskId`, `attempt`), and a restored task keeps its ID, so its next attempt would
repeat a number that the old cluster had used. New IDs for those tasks would mean rewriting the keys of every index. Raising `attempt`
changes one field; the cost is that it no longer counts a restored task's attempts. The SQS adapter compared it with
`maxReceiveCount`, and would have moved every restored message to its dead-letter queue, so a hand-out now also carries the gap.

## TLS, replica sets and size

The exporter first opened a connection per chunk, so with TLS an empty store of 1,024 shards took 22 s between machines. With one connection
per node it took 4 s on loopback. A store of two single-node sets with TLS and 20,000 tasks of 100 kB gave a file of 2.0 GB in 28 s. It was
restored into three sets in 34 s, and every payload came back unchanged. The machine was overloaded, so these times are upper bounds.
