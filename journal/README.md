# Journal

Each file records one design decision: the problem, the options with their measurements, and the wrong guesses. Entries keep their history, so a name or
figure in them can be outdated. The [manual](../README.md#manual) describes the current product.

| Correctness | Subject |
|---|---|
| [Lease protocol](lease-protocol.md) | Writes that time out and commit later |
| [Call order in the producer](producer-order.md) | Call order across queues and retries |
| [The scope of a resume](resume-scope.md) | One specification of call order for four SDKs |
| [The age of a request](request-age.md) | Late retries at the end of a retention, and `timeout_millis` at every hop |
| [Data of early releases](data-of-early-releases.md) | Why some of their faults have no later fix |
| [The predecessor check](predecessor-check.md) | Why `after` needs a call ID, and pipelining in the SDKs |
| [Delayed copies of an operator's change](delayed-changes.md) | A retried change that arrives after a newer one |
| [A repair by filter that meets its own effects](repair-by-filter.md) | Paging through an index that the repair changes |
| [Steps, scheduled tasks and wall-clock timers](steps-and-schedules.md) | Follow-ups that keep their position, and tasks that wait without one |
| [The change feed, results, signals and corrections](change-feed.md) | Offsets that show a gap, waits without polling, and a new idempotency key |
| [Backup and restore](backup.md) | One file for both stores, and no reused fencing token |
| [Splits](splits.md) | More partitions for a live group: keys move when idle, and no row moves |
| [Shard moves](shard-moves.md) | A seal as the only commit point, and the layout in the membership view |
| [The shard stream](shard-stream.md) | Rows from shared snapshots, and commits from the Raft log |
| [One history ID](history-id.md) | What precedes a restore or recovery, without wall clocks |
| [Continuous backup](continuous-backup.md) | One sequence of segments, with the bases between the commits |
| [Upgrades with a full stop](full-stop-upgrades.md) | Why nodes have no code for older peers |

| The broker | Subject |
|---|---|
| [One core thread per broker](core-thread.md) | Hand-offs between threads |
| [A gateway on each client thread](gateway-threads.md) | Taking the gateway off the owner's thread |
| [Where the time goes, and pacing the event loops](event-loop-pacing.md) | Wake-ups against batch size |
| [Requests pass the gateway as bytes](flat-gateway.md) | What the gateway keeps of a request |
| [Tasks that share a packet](shared-packets.md) | The gateways' packets with thousands of workers |
| [What a task costs its owner](owner-cost.md) | CPU time per task |
| [What the flat path gained in a cluster](flat-path-measurements.md) | Alternating runs against 0.4.1 |
| [An owner without message objects](flat-owner.md) | Decoding in place, tables by digest, and one output buffer per commit |
| [Where the time goes on 12 cores](where-the-time-goes.md) | The main job beside its limit, and what stands in the way |
| [Chunks that fit the cache](cache-sized-chunks.md) | Large batches at the owner, and what the compiler inlines |
| [Cold shards and partitions](cold-shards.md) | What a task costs its owner and the store with 500,000 queues |
| [Deciding an enqueue without a read](key-filter.md) | Filters of task keys and ordering keys at the owner |
| [Releasing a commit's results](commit-release.md) | One copy per run of responses |
| [One row for a young task](combined-rows.md) | Combined rows, compared with journal rows |
| [Holding refused enqueues in the Java SDK](enqueue-windows.md) | A window instead of a backoff per enqueue |
| [Spacing store requests](request-pacing.md) | When an owner sends a store request |
| [Dispatch](dispatch.md) | Matching tasks and workers across brokers |
| [Missed turns](missed-turns.md) | Why no subscribed queue starves |
| [One ordering group of many queues](shared-group.md) | 40,000 queues with 48 partitions each |
| [Rate limits](rate-limits.md) | One limit over many partitions and queues |
| [Fairness keys](fairness-keys.md) | Turns within a queue, also from a backlog on disk |
| [Turns by age](turns-by-age.md) | One order for selectors, partitions and owners, in which a miss loses no position |
| [The waits in `chaos`](chaos-waits.md) | Why old tasks waited for minutes, and what saturated CPUs still cost |
| [Priorities](priorities.md) | Urgent queues first, and inheritance along an ordering key |
| [Concurrency limits](concurrency-limits.md) | An exact limit on leased tasks over all partitions |
| [Overload](overload.md) | The earlier designs of admission control |
| [Backpressure after a stall](stall-backpressure.md) | Why the backlog of a short stall waits in the producers |
| [Retry storms on many streams](retry-storms.md) | Taking back flow-control windows, and resuming streams in turn |
| [Admission control](admission-control.md) | Fair queueing by cost, and three designs of its window |
| [Tasks that wait](waiting-tasks.md) | Why waiting tasks and long leases keep their combined rows, and a takeover adopts them |
| [Pacing enqueues by leases](lease-pacing.md) | Why few slots or keys need more than a lower target, and how they differ from slow workers |
| [Late leases](late-leases.md) | Why a saturated owner completed fewer tasks than below its limit |
| [Memory limits](memory-limits.md) | Valid requests that exhausted the heap |
| [Budgets for takeovers, limits and the disk reserve](bounded-takeovers.md) | Paged conversion, one survey for all shared limits, and a critical disk level |
| [Backlogs](backlogs.md) | Filling and draining queues larger than memory |

| The cluster | Subject |
|---|---|
| [Membership](membership.md) | Detecting dead brokers |
| [A node is its name, not its address](node-names.md) | Restarts with new IP addresses, and readiness |
| [Three regions](regions.md) | Leader zones, distance that is not slowness, and deadlines on slow links |
| [Correction IDs](correction-ids.md) | A digest of the payload in the field that earlier SDKs hash |
| [The identity of a follower](follower-identity.md) | A random ID per process, in its files' names and its holds |
| [The standby](standby.md) | Unchanged rows, a position in each commit, and a seal in the format row |
| [The Helm chart](helm-chart.md) | Zones, initialization and rolling updates on Kubernetes |
| [Placement](placement.md) | Assigning shards to brokers |
| [Owners beside their leaders](locality.md) | The number of network round trips per task |
| [The tail when a broker stops or fails](failover.md) | Latency during a stop, a crash or a pause |
| [Failover of a whole machine](machine-failover.md) | Elections and membership without serial timeouts |
| [Leaving a slow machine](slow-machines.md) | Detecting a slow network, disk or CPU, and moving the work |
| [Scale](scale.md) | Hundreds of brokers, and several replica sets |
| [Namespaces and links on demand](namespaces.md) | Frames per task that do not grow with the cluster |
| [Where a failover's time goes at peak load](failover-under-load.md) | Compilation, group look-ups and reconnections |
| [A machine's return](gentle-return.md) | Joins, catch-ups and transfers that wait for their receiver |
| [Faults near capacity](faults-near-capacity.md) | Where the time of a failover goes under `peak`, and how a saturated broker gives shards away |
| [Warm-up](warm-up.md) | A cold JVM that takes shards under load |
| [The nodes' garbage collector](jvm-options.md) | Collector pauses |
| [Authentication and authorization](security.md) | TLS and tokens |
| [Monitoring, search and the operator's tools](monitoring.md) | The cost of metrics, search and commands |
| [The age of held tasks](held-task-age.md) | Reading it from the store instead of tracking each task |

| The store | Subject |
|---|---|
| [The Raft library, and what surrounds it](raft-library.md) | The choice of library, and the log below it |
| [Recovery of moved shards](recovery-of-moved-shards.md) | Dropping a slot only with proof, one recovery at a time, and the replay across sets |
| [Replicas that lose acknowledged data](raft-recovery.md) | Empty and outdated disks |
| [Replacing a replica under load](catch-up.md) | Copying a checkpoint while writes continue |
| [The path of a commit](commit-path.md) | The latency around the fsync |
| [Flushes, compactions and the log's fsync](background-io.md) | Disk contention with the log |
| [Row storage in the built-in store](row-storage.md) | Rows in RocksDB |
| [Young rows](young-rows.md) | Cancelling short-lived rows in the store, compared with journal rows |
| [The log's encoding and entry interval](log-encoding.md) | Differences between mutations instead of LZ4, and fewer entries under load |
| [What a log entry costs](entry-cost.md) | An interval in proportion to the throughput, and compression only where it pays |
| [The store at 600,000 tasks/s](store-throughput.md) | Columns in the log, no young rows, and two more threads for a leader |
| [The store's CPU and bytes per task](store-cost.md) | Cache misses, compression of the log, and a design for the archive |
| [The state machine's cost with many shards](state-cost.md) | Prefetching per log entry, and ranges that need no iterator |
| [The archive's CPU and bytes per task](archive-cost.md) | Leaves in columns, direct I/O, and fewer merges |
| [A week of task keys](retention.md) | The rows of finished tasks |
| [Transport and the store's request path](transport.md) | Connections between nodes |
| [The store on PostgreSQL](postgres-store.md) | The same contract in SQL |
| [Which PostgreSQL servers brokers accept](postgres-loss-detection.md) | A changed server needs evidence that it has every commit; otherwise a recovery in place |
| [The outbox as a library](outbox.md) | Row locks per key, and a round robin over the keys |

| Interfaces | Subject |
|---|---|
| [The transport for clients](client-transport.md) | The cost of a gRPC stream |
| [The client port on Netty](client-port.md) | The cost of an HTTP call, and of the gateway threads |
| [The cost of HTTP, unary gRPC and SQS](unary-interfaces.md) | Threads for HTTP/1 connections, and full polls |
| [The cost of the Java SDK and the load generator](client-cost.md) | Busy-waiting event loops, and a packet per task |
| [The Java SDK's HTTP/2 client](client-http2.md) | Why it uses Netty's frame codec without gRPC's channel |
| [Clients at their owners](client-routing.md) | Avoiding the hop from gateway to owner |
| [The TypeScript SDK](typescript-sdk.md) | Keeping two SDKs alike |
| [The Python and Go SDKs](python-and-go-sdks.md) | HTTP instead of a stream |
| [The SQS adapter](sqs-adapter.md) | Where SQS FIFO and fenceq differ |
| [The cost of a task on many queues](cost-of-peak.md) | Where the time of `peak` went before and after 0.5.1, every run, and what stands in the way |
| [The peak workload](peak.md) | Where the time goes with 500,000 queues and 20,000 workers, and how the collapse beyond capacity was removed |
| [Interfaces, payload sizes and skews](width.md) | Performance beyond the reference workload |

| Testing and structure | Subject |
|---|---|
| [Deterministic simulation](simulation.md) | Repeatable races |
| [The history checker and the fault harness](history-checker.md) | Checking the guarantees at the full rate |
| [Soak tests](soak.md) | Resource use in long runs |
| [Audit](audit.md) | The manual's promises, checked by a model that wrote none of the code |
| [Promises, checked from outside](promises.md) | Further such checks, under faults and load |
| [The checks of release 0.5.0](release-checks.md) | Earlier bugs' scripts, upgrades and new seeds |
| [Checks of 0.5.1](checks-of-0.5.1.md) | What testers found in the fixes, what those cost, and the runs that failed |
| [Baseline](baseline.md) | The first measurements |
| [Figures of 0.5.0](release-figures.md) | Every goal, met or missed, and the single runs |
| [Figures of 0.3.0](figures-of-0.3.md) | Latency and throughput on one machine |
| [Figures of 0.4.0 and 0.4.1](figures-of-0.4.md) | Failover, overload, backlogs, retention, interfaces and the soak test |
| [Packages and artifacts](packages.md) | Package boundaries, and what a node loads |
| [The duration and reliability of CI](ci.md) | Testing modules independently, and the causes of flaky tests |

## Bugs

Each note says who found the bug, its cause, the fix, its cost and its test. [The total cost of the fixes in 0.4.1](cost-of-fixes.md) was measured together.

| Subsystem | Subject |
|---|---|
| [Enqueues, leases and task state](bugs/tasks/README.md) | Deduplication, receipts, lease times and the order of enqueues in a broker |
| [Dispatch and polls](bugs/dispatch/README.md) | Matching tasks with streams and polls |
| [Queue changes and repairs](bugs/queues-and-repairs/README.md) | Pauses, purges, deletions, listings and repairs of tasks |
| [Overload and memory](bugs/overload/README.md) | Admission control, throttling and the limits on heap and disk |
| [Membership and connections](bugs/cluster/README.md) | Cluster identity, broker membership, and slow or broken links |
| [Raft and replica changes](bugs/raft/README.md) | Elections, replication, and adding or removing replicas |
| [Damaged and outdated disks](bugs/store-disks/README.md) | Detecting corrupt, copied or rolled-back data of a store node |
| [Recovery after a majority loss](bugs/store-recovery/README.md) | `store recover`, and lost disks that return |
| [PostgreSQL](bugs/postgresql/README.md) | The store on PostgreSQL |
| [Backup, restore and replay](bugs/backup/README.md) | Backups, restores, and the replay that follows |
| [SQS](bugs/sqs/README.md) | The SQS adapter |
| [SDKs and the client port](bugs/sdks/README.md) | The Java and TypeScript SDKs, and the HTTP and gRPC servers |
| [Security](bugs/security/README.md) | Tokens, scopes, certificates, passwords and the audit log |
| [Monitoring and the dashboard](bugs/monitoring/README.md) | Metrics, alerts, search and the dashboard |
| [The command line](bugs/command-line/README.md) | Commands and settings |
| [Tests and checkers](bugs/testing/README.md) | Checks that missed a failure, and the test harness |
