# Bug notes: membership and connections

Cluster identity, broker membership, and slow or broken links. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A broker that had been cut off took all shards from a healthy one](returning-broker-excludes-healthy-one.md)
- [`helm rollback` made an empty store of lost volumes](helm-rollback-initializes-store.md)
- [A broker exits while the store restarts after a set's removal](broker-exit-during-store-restart.md)
- [A broker joined a foreign cluster while its own was down (partly open)](only-foreign-nodes-answer.md)
- [A broker waited if `--store` named a stopped replica by another host name](store-address-aliases.md)
- [A commit above 32 MiB was resent for ever](oversized-commit.md)
- [A large commit on a slow link removed its broker](large-commit-delays-heartbeats.md)
- [A large commit on slow links was resent without end](large-commit-resent-forever.md)
- [A large frame between nodes counted as silence](slow-link-between-nodes.md)
- [A new cluster at a removed replica's address joined the old one](new-cluster-at-removed-address.md)
- [A pause of the process removed brokers from the in-memory store's membership](process-pause-removes-in-memory-member.md)
- [A slow broker was drained every 5 s, and the waiting one never](slow-broker-drains-flap.md)
- [Commits were resent while they only waited behind larger ones](resends-behind-large-requests.md)
- [Large payloads were not delivered over a slow link from the store](large-reads-on-slow-store-link.md)
- [No progress while the brokers are cut off from each other](brokers-cut-off-from-each-other.md)
- [No progress while the store's leader is cut off from the brokers](unreachable-store-leader.md)
- [Other sets never learned the new addresses of set 0](outdated-addresses-of-set-0.md)
- [Store addresses of two clusters](addresses-of-two-clusters.md)
- [Three procedures of the Helm chart failed as written](helm-procedures.md)
- [Two running brokers with one name replaced each other](two-brokers-with-one-name.md)
- [An emptied replica set could not be removed without its nodes (partly open)](emptied-set-without-nodes.md)
- [Helm procedures left the store's rolling update stuck (partly open)](helm-store-port-and-rollback.md)
