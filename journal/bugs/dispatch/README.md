# Bug notes: dispatch and polls

Matching tasks with streams and polls. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A backlog starved the evicted queues of its selector](backlog-starves-evicted-queues.md)
- [A poll returned a task whose lease had ended](poll-held-expired-lease.md)
- [A poll returned nothing although a task was ready](poll-misses-ready-task.md)
- [A poll returned nothing during a store outage](poll-is-empty-during-store-outage.md)
- [A poll was empty after its own hand-out was lost](poll-empty-after-lost-hand-out.md)
- [A poll without a wait waits for a slow store group](poll-waits-for-slow-group.md)
- [A poll's response exceeded its size limit](poll-size-limit.md)
- [A repeated poll restored an expired lease](repeated-poll-revives-lease.md)
- [A slow recall of credits cost a lost hand-out its attempt](slow-credit-recall-releases-task.md)
- [A slow store group held every poll without a wait](poll-waits-for-slow-store-group.md)
- [A stopped stream kept its slots during an outage](stopped-stream-keeps-slots.md)
- [Polls that were over 5 minutes apart served only one partition](rare-polls-start-at-same-partition.md)
- [A delayed report let a queue exceed `maxLeased`](delayed-report-exceeds-limit.md)
- [A stopped stream that was lost twice stranded a task](stopped-stream-lost-twice.md)
- [A task was pushed after go_away](push-after-go-away.md)
- [Closed pools delayed other pools' catalog look-ups](closed-pools-delay-look-ups.md)
- [Concurrent polls returned nothing while tasks were being read](concurrent-polls-return-nothing.md)
- [Eviction starved a queue with a rate limit](evicted-rate-limited-queue.md)
- [Far beyond the limit on partitions, queues missed their turns](evicted-queue-misses-turns.md)
- [In a backlog, messages per task grew with the number of brokers](announcements-grow-with-brokers.md)
- [One store group could hold all worker slots](store-group-holds-worker-slots.md)
- [Polls of many evicted, rate-limited queues failed](polls-of-evicted-rate-limited-queues.md)
- [Low priorities starved at the owner of a high one](low-priority-starves-beside-high.md)
- [A middle priority starved beside a lower one](middle-priority-starves-beside-lower.md)
- [After a takeover of a backlog, priorities no longer applied](takeover-ends-priorities.md)
- [A task that inherited a middle priority starved](middle-inherited-priority-starves.md)
- [Lowering a queue's priority left its tasks without their successors'](lowered-priority-loses-inheritance.md)
- [A fairness key got any number of turns per round](fairness-key-gets-many-turns.md)
- [A cancelled batch left its fairness key without turns](cancelled-batch-starves-fairness-key.md)
- [Tasks without a fairness key starved, or overtook their backlog](tasks-without-fairness-key-miss-turns.md)
- [The busiest queue bore the backlog of a stall](busiest-queue-bears-a-stall.md)
- [A low priority starved beside many queues of a higher one](low-priority-beside-many-queues.md)
- [Backlogs got unequal shares of busy workers](unequal-shares-of-backlogs.md)
- [The shares of a shared limit oscillated](shared-permits-oscillate.md)
- [Signals made a poll's response exceed its limit](signals-enlarge-poll-response.md)
- [Old tasks of a limited queue of low priority waited for minutes](young-tasks-hide-a-backlog.md)
- [Thousands of limited queues got no lease from their first worker](permit-requests-without-a-bound.md)
