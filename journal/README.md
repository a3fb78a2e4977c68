# Journal

Each file records one design decision: the problem, the options with their measurements, and the wrong guesses. Entries keep their history, so a name or
figure in them can be outdated. The [manual](../README.md#manual) describes the current product.

| Correctness | Subject |
|---|---|
| [Lease protocol](lease-protocol.md) | Writes that time out and commit later |
| [Call order in the producer](producer-order.md) | Call order across queues and retries |
| [Delayed copies of an operator's change](delayed-changes.md) | A retried change that arrives after a newer one |
| [A repair by filter that meets its own effects](repair-by-filter.md) | Paging through an index that the repair changes |
| [Steps, scheduled tasks and wall-clock timers](steps-and-schedules.md) | Follow-ups that keep their position, and tasks that wait without one |
| [Backup and restore](backup.md) | One file for both stores, and no reused fencing token |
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
| [What a task costs its owner](owner-cost.md) | CPU time per task |
| [Spacing store requests](request-pacing.md) | When an owner sends a store request |
| [Dispatch](dispatch.md) | Matching tasks and workers across brokers |
| [Missed turns](missed-turns.md) | Why no subscribed queue starves |
| [One ordering group of many queues](shared-group.md) | 40,000 queues with 48 partitions each |
| [Rate limits](rate-limits.md) | One limit over many partitions and queues |
| [Overload](overload.md) | The earlier designs of admission control |
| [Admission control](admission-control.md) | Fair queueing by cost, and three designs of its window |
| [Memory limits](memory-limits.md) | Valid requests that exhausted the heap |
| [Backlogs](backlogs.md) | Filling and draining queues larger than memory |

| The cluster | Subject |
|---|---|
| [Membership](membership.md) | Detecting dead brokers |
| [A node is its name, not its address](node-names.md) | Restarts with new IP addresses, and readiness |
| [The Helm chart](helm-chart.md) | Zones, initialization and rolling updates on Kubernetes |
| [Placement](placement.md) | Assigning shards to brokers |
| [Owners beside their leaders](locality.md) | The number of network round trips per task |
| [The tail when a broker stops or fails](failover.md) | Latency during a stop, a crash or a pause |
| [Failover of a whole machine](machine-failover.md) | Elections and membership without serial timeouts |
| [Leaving a slow machine](slow-machines.md) | Detecting a slow network, disk or CPU, and moving the work |
| [Scale](scale.md) | Hundreds of brokers, and several replica sets |
| [Where a failover's time goes at peak load](failover-under-load.md) | Compilation, group look-ups and reconnections |
| [Warm-up](warm-up.md) | A cold JVM that takes shards under load |
| [The nodes' garbage collector](jvm-options.md) | Collector pauses |
| [Authentication and authorization](security.md) | TLS and tokens |
| [Monitoring, search and the operator's tools](monitoring.md) | The cost of metrics, search and commands |
| [The age of held tasks](held-task-age.md) | Reading it from the store instead of tracking each task |

| The store | Subject |
|---|---|
| [The Raft library, and what surrounds it](raft-library.md) | The choice of library, and the log below it |
| [Replicas that lose acknowledged data](raft-recovery.md) | Empty and outdated disks |
| [Replacing a replica under load](catch-up.md) | Copying a checkpoint while writes continue |
| [The path of a commit](commit-path.md) | The latency around the fsync |
| [Flushes, compactions and the log's fsync](background-io.md) | Disk contention with the log |
| [Row storage in the built-in store](row-storage.md) | Rows in RocksDB |
| [A week of task keys](retention.md) | The rows of finished tasks |
| [Transport and the store's request path](transport.md) | Connections between nodes |
| [The store on PostgreSQL](postgres-store.md) | The same contract in SQL |
| [Which PostgreSQL servers brokers accept](postgres-loss-detection.md) | A changed server needs evidence that it has every commit; otherwise a recovery in place |
| [The outbox as a library](outbox.md) | Row locks per key, and a round robin over the keys |

| Interfaces | Subject |
|---|---|
| [The transport for clients](client-transport.md) | The cost of a gRPC stream |
| [The client port on Netty](client-port.md) | The cost of an HTTP call, and of the gateway threads |
| [Clients at their owners](client-routing.md) | Avoiding the hop from gateway to owner |
| [The TypeScript SDK](typescript-sdk.md) | Keeping two SDKs alike |
| [The SQS adapter](sqs-adapter.md) | Where SQS FIFO and fenceq differ |
| [Interfaces, payload sizes and skews](width.md) | Performance beyond the reference workload |

| Testing and structure | Subject |
|---|---|
| [Deterministic simulation](simulation.md) | Repeatable races |
| [The history checker and the fault harness](history-checker.md) | Checking the guarantees at the full rate |
| [Soak tests](soak.md) | Resource use in long runs |
| [Audit](audit.md) | The manual's promises, checked by a model that wrote none of the code |
| [Promises, checked from outside](promises.md) | Further such checks, under faults and load |
| [Baseline](baseline.md) | The first measurements |
| [Figures of 0.3.0](release-figures.md) | Latency and throughput on one machine |
| [Packages and artifacts](packages.md) | Package boundaries, and what a node loads |
| [The duration and reliability of CI](ci.md) | Testing modules independently, and the causes of flaky tests |

## Bugs of 0.4.0

Each file says who found the bug, its cause, the fix, its cost and its test. [Their total cost](cost-of-fixes.md) was measured together.

- [A backlog starved the evicted queues of its selector](backlog-starves-evicted-queues.md)
- [A backup copied a restarted former primary](backup-of-former-primary.md)
- [A backup lost messages that moved between shards](backup-of-several-instants.md)
- [A backup of a database that had lost writes claimed to be current](backup-time-after-database-loss.md)
- [A batch kept the second of two duplicates](batch-keeps-second-duplicate.md)
- [A batch that repeated confirmed tasks before a failed one never succeeded](batch-repeats-confirmed-tasks.md)
- [A batch was split by outdated routes](batch-split-by-cached-routes.md)
- [A block-level rollback went unnoticed in an idle group](rollback-of-idle-group.md)
- [A block-level rollback went unnoticed once its witnesses had restarted (partly open)](block-level-rollback.md)
- [A broker joined a foreign cluster while its own was down (partly open)](only-foreign-nodes-answer.md)
- [A broker of 0.4.0 could not shorten a visibility timeout](old-gateway-cannot-shorten-visibility.md)
- [A broker on a database copy reached the original cluster](database-copy-reached-original-cluster.md)
- [A broker stayed on a refused former primary](broker-stayed-on-refused-primary.md)
- [A broker waited if `--store` named a stopped replica by another host name](store-address-aliases.md)
- [A broker without its writer connection kept its shards](postgres-missing-connection.md)
- [A burst of unread streams exhausted a broker's heap](unread-stream-flood.md)
- [A cancellation by ordering key cancelled later tasks](cancellation-by-key-cancels-later-tasks.md)
- [A change was taken for the repeat of another one](change-id-omits-labels.md)
- [A clock jump ended deduplication windows](clock-jump-ends-deduplication-window.md)
- [A commit above 32 MiB was resent for ever](oversized-commit.md)
- [A confirmation could shorten a lease at an owner of 0.4.0](confirmation-at-old-owner.md)
- [A connection that lost only requests moved after 20 s](connection-that-loses-requests.md)
- [A copy from before the addition of replicas served alone](early-copy-of-first-replica.md)
- [A copy of a change with another timeout was applied again](change-copy-with-other-timeout.md)
- [A corrupt MANIFEST spread by checkpoint](corrupt-checkpoint-spreads.md)
- [A corrupt blob stopped a node without naming a path](corrupt-blob-without-path.md)
- [A crash during the restore of a 0.4.0 checkpoint could stop a node for good](checkpoint-without-term.md)
- [A database password appeared in errors](password-in-errors.md)
- [A default isolation level stopped brokers](postgres-default-isolation.md)
- [A dialog cancelled successors that it had not counted](dialog-cancels-uncounted-successors.md)
- [A discarded task key became a task](discarded-task-key-becomes-task.md)
- [A disconnected broker blocked all starts](postgres-migration-lock.md)
- [A dry run of a purge never ended](dry-run-of-purge.md)
- [A duplicate let the rest of its batch pass a recovery](duplicate-leads-batch-past-recovery.md)
- [A failed restore left an empty cluster](failed-restore-left-empty-cluster.md)
- [A fill that outpaced the disk stopped every queue (partly open)](write-stall-during-fill.md)
- [A group kept no leader while every fsync took over 1 s](elections-on-slow-disks.md)
- [A group reused task IDs after the catalog lost its deletion](lost-deletion-reuses-task-ids.md)
- [A group that was deleted after a recovery reused task IDs](deletion-after-recovery-reuses-task-ids.md)
- [A half-closed HTTP/1 connection gets no response](half-closed-request.md)
- [A handle expired with a visibility timeout of 0](handle-refused-after-zero-visibility.md)
- [A handler's close() blocked a concurrent close()](close-in-handler.md)
- [A label bypassed the scope check of a redrive policy](redrive-label-bypasses-scope.md)
- [A large commit on slow links was resent without end](large-commit-resent-forever.md)
- [A large entry on slow links caused endless elections](elections-on-slow-links.md)
- [A large frame between nodes counted as silence](slow-link-between-nodes.md)
- [A late copy of an enqueue created a second task](late-enqueue-copy.md)
- [A late extension hid a released message](late-extension-undoes-release.md)
- [A late extension shortened a confirmed lease](late-extension-copy.md)
- [A lease expired before its hand-out was committed](lease-expired-before-hand-out.md)
- [A listing returned, and a purge cancelled, a task of another queue](listing-returns-task-of-another-queue.md)
- [A long backoff keeps `FenceqTaskKeepsFailing` from firing](long-backoff-ends-alert.md)
- [A long gRPC refusal changed its status](grpc-trailer-size.md)
- [A long poll applied a redrive policy that had been removed](long-poll-uses-removed-redrive-policy.md)
- [A lost disk stopped the store after `store recover --outdated-copies`](lost-disk-after-accepted-rollback.md)
- [A lost disk stopped the store after a recovery from a rolled-back survivor](rolled-back-survivor.md)
- [A lost disk that 0.4.0 wrote kept its abandoned state](lost-disk-of-earlier-release.md)
- [A lost disk that returned after a recovery kept its state](lost-disk-returns.md)
- [A lost disk that started first voted after a recovery (partly open)](lost-disk-starts-first.md)
- [A made-up receipt revealed tasks beyond the scope](forged-receipt-probe.md)
- [A missing segment brought back a truncated entry](lost-middle-segment.md)
- [A mistyped backup name fixed a database's shard count](mistyped-backup-fixed-shard-count.md)
- [A native hand-out that no handler saw counted as an SQS receive](native-hand-out-counts-as-receive.md)
- [A new cluster at a removed replica's address joined the old one](new-cluster-at-removed-address.md)
- [A node loaded a certificate of another authority](certificate-of-another-authority.md)
- [A partly applied repair reported "not applied"](partial-repair-reports-not-applied.md)
- [A password in the user parameter was logged](password-in-user-parameter.md)
- [A pause of the process removed brokers from the in-memory store's membership](process-pause-removes-in-memory-member.md)
- [A poll returned a task whose lease had ended](poll-held-expired-lease.md)
- [A poll returned nothing although a task was ready](poll-misses-ready-task.md)
- [A poll returned nothing during a store outage](poll-is-empty-during-store-outage.md)
- [A poll's response exceeded its size limit](poll-size-limit.md)
- [A power loss undid a revocation](power-loss-undid-file-changes.md)
- [A producer never recovered from a burst](producer-after-burst.md)
- [A purge deleted a step that arrived after it began](purge-deletes-later-step.md)
- [A purge never ended if a partition was not resident](purge-of-evicted-partition.md)
- [A queue that was created again had the deleted queue's SQS attributes](recreated-queue-has-cached-attributes.md)
- [A queue that was reported as paused handed out tasks](unsynchronized-pause.md)
- [A reconciled queue lost its labels (partly open)](reconciliation-drops-labels.md)
- [A recovered replica exited once more](recovered-replica-exits-again.md)
- [A refused duplicate call let a successor overtake](refused-duplicate-enqueue.md)
- [A refused restore let a secure local cluster start without tokens](refused-restore-drops-secure-flag.md)
- [A refused restore migrated a running database](refused-restore-migrated-database.md)
- [A removed node kept the followers `recovering`](removed-node-with-higher-term.md)
- [A repair by filter reordered a key's tasks](repair-by-filter-reorders-key.md)
- [A repair command changed another ordering key's task](repair-command-ignores-ordering-key.md)
- [A repair continued under the next user's name](sign-out-kept-state.md)
- [A repeat was delivered after `DeduplicationScope` changed](deduplication-after-scope-change.md)
- [A repeated enqueue returned another task ID after a redrive](repeated-enqueue-after-redrive.md)
- [A repeated poll restored an expired lease](repeated-poll-revives-lease.md)
- [A repeated purge deleted later messages](repeated-purge-deletes-later-messages.md)
- [A replaced archive file went unnoticed](replaced-archive-file.md)
- [A replay decides deduplication windows again](replay-decides-windows-again.md)
- [A replay of known task keys was throttled like retries](replay-throttled-as-retries.md)
- [A replica at a removed replica's address kept losing its connections](replica-at-reused-address.md)
- [A replica change put a majority into one zone](unknown-zone.md)
- [A replica change through the removed node could not be repeated](replica-change-through-removed-node.md)
- [A replica discarded committed entries for an incomplete leader](committed-entry-discarded.md)
- [A replica that lost the end of its log counted as intact](lost-log-end.md)
- [A replica that was restored in place counted as intact](restore-in-place.md)
- [A restarted replica forgot its log hold](forgotten-log-hold.md)
- [A restore cancelled a task that had left a deleted queue](reconciliation-cancels-continued-task.md)
- [A restore finished a deletion that had been refused](restore-finishes-refused-deletion.md)
- [A restored scheduled task overtook the replayed tasks](restored-scheduled-task-order.md)
- [A retried deletion purged the queue that was created again](retried-deletion-purges-recreated-queue.md)
- [A retried release hid its message](retried-release-hides-message.md)
- [A retry changed tasks that nobody had selected](retry-changes-unselected-tasks.md)
- [A revoked token acted through a slow upload](revoked-token-upload.md)
- [A role's statement timeout stopped the store](postgres-statement-timeout.md)
- [A rolling restart resolved a queue's alerts](restart-resolves-alerts.md)
- [A running producer reordered the replay after a restore](replay-behind-failed-enqueue.md)
- [A scheduled task of a new queue overtook the replay](new-queue-during-replay.md)
- [A search result opened another account's task](search-opened-another-task.md)
- [A search that timed out reported a missing key](truncated-search-reports-not-found.md)
- [A second `close()` returned with calls pending](concurrent-close.md)
- [A second rollback within 17 minutes reused generations](second-rollback-reused-generations.md)
- [A second upgrade from 0.4.0 stopped intact replicas](disks-replaced-during-downgrade.md)
- [A shard whose leases were all omitted saved its time only every 10 s](omitted-leases-slow-renewal.md)
- [A shutdown during an outage stranded tasks](shutdown-in-outage.md)
- [A slow broker was drained every 5 s, and the waiting one never](slow-broker-drains-flap.md)
- [A slow recall of credits cost a lost hand-out its attempt](slow-credit-recall-releases-task.md)
- [A slow store group held every poll without a wait](poll-waits-for-slow-store-group.md)
- [A start during a restore erased the sign of a copy](start-during-restore.md)
- [A state beyond the longest log survived a recovery](state-beyond-log.md)
- [A status showed the errors and workers of steps beyond the scope](foreign-step-history.md)
- [A step of the database's clock disabled failover](postgres-clock-step.md)
- [A stopped stream kept its slots during an outage](stopped-stream-keeps-slots.md)
- [A stopped stream that was lost twice stranded a task](stopped-stream-lost-twice.md)
- [A store whose group directories were deleted started empty](deleted-group-directories.md)
- [A successful purge left messages](purge-leaves-messages.md)
- [A surviving broker ran out of heap](owner-memory-after-takeover.md)
- [A task of 0.3.0 whose key has the form of a step's could not be repaired](task-key-in-step-form.md)
- [A task was pushed after go_away](push-after-go-away.md)
- [A throughput collapse that remains](open-throughput-collapses.md)
- [A warning at connection time stopped a shard](postgres-connection-warning.md)
- [A worker of a slow broker joined another cluster](slow-broker-hint-unchecked.md)
- [A worker on a slow link held tasks without running them](worker-on-slow-link.md)
- [A zeroed archive footer stopped a node without naming the file](zeroed-archive-footer.md)
- [Adding and removing one replica removed it](replica-added-and-removed.md)
- [Admission control missed its limits on some seeds](admission-control-seeds.md)
- [Admission control refused a load that fitted, after a store outage](refusals-outlast-store-outage.md)
- [After a refusal, a backup's time followed the lost tasks](backup-time-after-refusal.md)
- [After an outage the oldest enqueues timed out while newer ones passed](old-enqueues-starved.md)
- [An SQS action retained all its responses](sqs-action-retains-responses.md)
- [An SQS batch failed valid entries](sqs-batch-blames-valid-entries.md)
- [An SQS listing exhausted the output budget](sqs-listing-exhausts-output-budget.md)
- [An SQS message that is replayed after a restore has another idempotency key](sqs-replay-changes-idempotency-key.md)
- [An SQS message with large attributes never reached its dead-letter queue](dead-letter-exceeds-header-limit.md)
- [An SQS response that was not completely written counted as a receive](unwritten-response-counts-as-receive.md)
- [An applied failure or release was answered as stale](applied-outcome-rejected.md)
- [An empty token file ended the TypeScript lease thread](typescript-lease-thread-token.md)
- [An evicted partition overwrote the live one](evicted-partition-changed.md)
- [An idle owner refused the tail of a valid batch](batch-refused-by-idle-owner.md)
- [An interrupted backup left its partial file](interrupted-backup-leaves-file.md)
- [An operator request with a broken body had no audit record](incomplete-request-without-audit-record.md)
- [An owner of 0.4.0 ignored a repair's conditions](old-owner-ignores-conditions.md)
- [Another session's open transaction slowed every commit](postgres-old-snapshot.md)
- [Arguments of a wrong type in the TypeScript producer](typescript-argument-types.md)
- [Below the disk reserve, SQS refused repeats and blocked a group](sqs-below-disk-reserve.md)
- [Callers without a token exhausted a broker's heap](client-port-memory.md)
- [Closed pools delayed other pools' catalog look-ups](closed-pools-delay-look-ups.md)
- [Commands succeeded although their output was lost](unwritable-output-succeeds.md)
- [Commits were resent while they only waited behind larger ones](resends-behind-large-requests.md)
- [Concurrent dead-letter moves closed connections without an answer](dead-letter-moves-close-connections.md)
- [Concurrent polls returned nothing while tasks were being read](concurrent-polls-return-nothing.md)
- [Does the scope of a task key break the promise of one task per retry?](task-key-scope.md)
- [Every backup failed while a commit took over 1 s](backup-with-slow-commits.md)
- [Eviction starved a queue with a rate limit](evicted-rate-limited-queue.md)
- [Failed enqueues that were repeated in order committed in another order](repeated-enqueues-reordered.md)
- [Far beyond the limit on partitions, queues missed their turns](evicted-queue-misses-turns.md)
- [Fencing tokens fell after an ordering group was created again](recreated-group-fencing-tokens.md)
- [Headers in a Map were dropped](typescript-map-headers.md)
- [Health and reflection calls had no timeout](health-call-timeouts.md)
- [In a backlog, messages per task grew with the number of brokers](announcements-grow-with-brokers.md)
- [Large payloads were not delivered over a slow link from the store](large-reads-on-slow-store-link.md)
- [A large commit on a slow link removed its broker](large-commit-delays-heartbeats.md)
- [Listings of a failed replica set stopped the timers of healthy shards](operation-memory-per-group.md)
- [Long names were listed out of order](long-names-listed-out-of-order.md)
- [Metrics omitted evicted partitions](metrics-omit-evicted-partitions.md)
- [No leader after a disk was lost while the leader removed itself](lost-disk-during-leader-removal.md)
- [No leader after a replica missed a replica change](missed-replica-change.md)
- [No progress while the brokers are cut off from each other](brokers-cut-off-from-each-other.md)
- [No progress while the store's leader is cut off from the brokers](unreachable-store-leader.md)
- [One SQS request stopped the broker](unpaired-surrogate-stops-broker.md)
- [One stalled shard got other shards' completions refused](stalled-shard-fills-receipt-limit.md)
- [One store group could hold all worker slots](store-group-holds-worker-slots.md)
- [Opening streams in bulk delayed other calls](stream-flood-delays-calls.md)
- [Polls of many evicted, rate-limited queues failed](polls-of-evicted-rate-limited-queues.md)
- [Producers that retried without a budget kept brokers overloaded](unlimited-retries.md)
- [Rankings omitted the counts of idle partitions](rankings-omitted-idle-partitions.md)
- [Restarts after a move of all volumes needed an operator](restart-after-survey-of-copies.md)
- [Restarts filled the disk](restarts-fill-the-disk.md)
- [Runs passed with a stall of some shards](stall-of-some-shards-passed.md)
- [Runs passed with failed enqueues and stalls](runs-passed-with-failed-enqueues.md)
- [SQS confirmed a deletion with a handle from before a restore](receipt-of-lost-task.md)
- [SQS dead-lettered messages that nobody had received](undelivered-message-is-dead-lettered.md)
- [Settings were accepted but misread](misread-settings.md)
- [Some refused operator requests had no audit record](unaudited-refusals.md)
- [Starved CPUs: a drained leader, low throughput, and no progress](starved-cpus.md)
- [No critical alert fired while every enqueue failed (partly open)](store-outage-without-alert.md)
- [Statistics of an empty table stalled all queues](postgres-statistics-of-empty-table.md)
- [Store addresses of two clusters](addresses-of-two-clusters.md)
- [The Raft library's buffer pool exhausted the heap](replication-buffer-pool.md)
- [The SDKs confirmed an enqueue from an outdated lookup](enqueue-confirmed-from-cache.md)
- [The SDKs retried a poll without a request ID](sdk-poll-without-request-id.md)
- [The SQS identity of a message omitted its step](sqs-message-identity-omits-step.md)
- [The TypeScript SDK ignored unknown fields](typescript-unknown-fields.md)
- [The TypeScript worker started handlers after `shutdown()`](typescript-handlers-after-shutdown.md)
- [The advised repeat of `key cancel` cancelled the next task](repeated-key-cancellation.md)
- [The backup of a reloaded dump had the time of the server's start](backup-time-of-reloaded-dump.md)
- [The dashboard never repeated a failed search](failed-search-is-not-repeated.md)
- [The dashboard sent its token to another cluster](dashboard-token-of-other-cluster.md)
- [The dashboard showed wrong states](dashboard-wrong-states.md)
- [The emptied first replica elected itself](first-replica-elects-itself.md)
- [The expiry sweep deleted a new task](expiry-sweep-deleted-new-row.md)
- [The password file was ignored with several hosts](password-file-with-several-hosts.md)
- [The repeat of a failed batch was refused for ever](repeated-batch-refused.md)
- [The search described an account with a scheduled payout as finished](search-omits-scheduled-task.md)
- [The simulation excused every cancelled lease in a purged queue](checker-excused-leases-after-purge.md)
- [The soak test did not judge its memory samples](soak-ignored-memory.md)
- [The warning of a transaction ID wraparound stopped all queues](postgres-wraparound-warning.md)
- [Three copies from before a growth to five replicas served alone](copies-from-before-growth.md)
- [Three faults of a receive that moves dead letters](sqs-receive-after-moves.md)
- [Timed-out requests filled the heap during a store outage](store-outage-heap.md)
- [Two calls could both be told that they had created a task](colliding-call-ids.md)
- [Two disposable PostgreSQL servers could select the same port](local-postgres-port-collision.md)
- [Two relaxed checks](relaxed-status-and-watermark-checks.md)
- [Two running brokers with one name replaced each other](two-brokers-with-one-name.md)
- [TypeScript calls rejected with other errors than `FenceqError`](typescript-error-types.md)
- [Valid URL parameters were refused](valid-url-parameters-refused.md)
- [Waiting polls could get completions refused](polls-refuse-completions.md)
- [Wall clocks that are far off](wrong-wall-clocks.md)
- [`backup resume` failed on a queue that had been deleted](resume-of-deleted-queue.md)
- [`chmod -R` made intact replicas suspect](chmod-makes-replicas-suspect.md)
- [`close()` returned early in a handler of another client](close-in-handler-of-another-client.md)
- [`cluster up --restore` refused other shard counts](restore-of-other-shard-count.md)
- [`getTaskPayload` broke the TypeScript client's connection after a restore](typescript-payload-task-id.md)
- [`rate-limit delete` asked for no confirmation](unconfirmed-rate-limit-deletion.md)
- [`store init` answered before the other nodes had joined](initialization-answered-early.md)
- [`store recover` never finished after a replica move](recover-after-replica-move.md)
- [`store recover` refused a majority with corrupt logs](recover-with-corrupt-logs.md)
- [A PostgreSQL backup of large tasks exhausted the heap](backup-of-large-tasks.md)
- [A late push started its handler during a pause](late-push-starts-during-pause.md)
- [A poll without a wait waits for a slow store group](poll-waits-for-slow-group.md)
- [A refused replica change was applied in other groups](partly-applied-replica-change.md)
- [A removed replica that restarts keeps the health degraded](removed-replica-degrades-health.md)
- [A removed replica's name at another address](removed-name-at-another-address.md)
- [A repair reported the successors that it had cancelled as refused](cancelled-successors-reported-refused.md)
- [A repeated `backup resume` ended an operator's later pause](repeated-backup-resume.md)
- [A replica change removed a member of the only majority](replica-change-removes-majority.md)
- [A task whose handler never started counted as an SQS receive](unstarted-handler-counts-as-receive.md)
- [Signed requests of the AWS SDK for JavaScript were refused over HTTP/2](sigv4-authority-header.md)
- [The directory of a stopped cluster addressed another cluster](stopped-cluster-names-another.md)
- [The repeat of a refused duplicate was always rejected](refused-duplicate-blocked-repeats.md)
- [`store init` at a joining node with a removed replica's name](init-at-node-with-removed-name.md)
