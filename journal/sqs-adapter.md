# The SQS adapter

## Problem

A program written for SQS FIFO must run against fenceq with only another endpoint, and must not lose a message where the
two differ. The adapter may only translate: every decision about a task stays in the core.

## Deduplication

The obvious mapping, deduplication ID = task key, loses messages. A task key lasts while its task is queued and for a
retention after that; an SQS ID lasts 5 minutes from the send. A job that sends "tick" every 10 minutes with content-based
deduplication would be acknowledged and dropped whenever its consumer is behind. A task key also refuses another payload,
which SQS accepts.

| Option | Why not |
|---|---|
| Task key = ID, retention of 5 minutes | The retention starts at completion, so the loss remains. |
| The adapter adds a time bucket to the key, and looks up the previous bucket first | Look-up and enqueue are two operations, so two brokers at a bucket boundary both enqueue. |
| The owner probes `ID`, `ID#1`, ... | The chain grows by one read per window while a queue is stuck. |
| **A row per deduplication ID, committed with the task, that expires by itself** | Chosen. It costs one read of an absent key and one small row: 90 of 4,848 samples of the core thread. |

The first design measured the window in shard time alone, like every other deadline. Shard time stops while a shard has no
owner, which is right for a lease and wrong here: after an outage of an hour, a new message would be dropped. Wall time
alone has the same fault when a clock is set back. So the window ends when either says so, and an error yields a duplicate
rather than a loss ([since replaced](bugs/tasks/clock-jump-ends-deduplication-window.md)). On a real cluster, a repeat after 295 s returned the first message ID and one after 301 s was a second
message, with the first still queued.

The row lives in the message group's partition. `DeduplicationScope=queue` therefore needs a single partition, which is
also the condition that SQS puts on its high-throughput mode.

## Other decisions

- **A temporary failure fails the whole batch.** SDKs retry requests, never entries, and a program that ignores `Failed`
  would lose the entry while later messages of its group go through.
- **A receive moves a dead letter,** by an enqueue and then a completion. The native dead-letter state keeps a task in its
  own queue, where no SQS consumer could read it, and a commit cannot span two shards. The copy's key names the source
  task: with the message ID alone, a message that came back and failed again would be taken for a repeat and dropped.
- **The move uses the consumer's token.** With the broker's own rights, an administrator of one queue could write to any.
- **A purge stops at the read watermarks of its start,** and ends when the ack watermarks reach them. That needs no purge
  state in the core.
- **Attributes are labels, cached for 10 s.** Reading them is a `GetQueue`, which commits in each partition. With tens of
  thousands of active SQS queues that will be a load of its own; it was not measured.

## Faults

`chaos --workload workloads/sqs-chaos.json --seed 1 --seconds 90` injected 20 types of faults. The checker found no
violation in 92,623 messages, with 9,058 repeats that had another body and 1,519 rejected handles.

## Speed

All figures are single runs of 3 brokers and 3 store nodes with G1, on a 32-core machine that other work kept busy, so
they are indications only. Latencies include the wait for a batch of 10 to fill, about 16 ms on average.

| Run | Load average | Completed/s | Dispatch p50, p99 (ms) | Server CPU per task (us) |
|---|---|---|---|---|
| 256 B at 30,000/s, first version, warm | 33 | 29,885 | 25, 76 | 256 |
| The same after the two changes below | 93 | 14,711 | fell behind | 235 |
| The same again, with the parallel collector | 85 | 10,313 | fell behind | 271 |
| The same queues through the Java SDK | 82 | 31,223 | 32, 159 | 121 |
| 64 KiB at 500/s, first version | 38 | 494 | 40, 73 | 4,032 |
| The same through the Java SDK, unbatched | 38 | 494 | 5, 17 | 5,197 |
| The same after the two changes | 90 | 508 | 65, 503 | 3,018 |

So 30,000/s was sustained once, and not after the changes, when the machine had three runnable threads per core. The
workload has 96 batches in flight, so it needs a round trip under 32 ms. The load generator itself also stopped sending for
2 to 7 s in several runs; the cause was not found. Cold brokers needed 25 s to reach 30,000/s.

The load varied too much to compare totals, so each change was judged by its
share of a broker's profile:

| Change | Before | After |
|---|---|---|
| The deduplication ID moved from a header into the task key, so a plain message has no protobuf map | 540 of 4,848 samples of the core thread | 8 of 1,859 |
| A body is written from its UTF-8 bytes instead of a `String` (64 KiB) | 299 of 1,792 samples of the client threads | 21 of 1,035 |

What remains for small messages is mostly HTTP/1: three requests per 10 messages, of which JSON and the adapter's own code
are about a quarter of the client threads' time. For large ones it is MD5, which the protocol prescribes twice.

Failed: Armeria flushes a response's headers and body separately, and the second system call is 157 of 11,954 samples. A
handler that held back the first flush hung `/metrics`, because a streamed response produces its body only after its
headers are written. It was removed (commit 96d4de9 has it); 1.3% does not justify a second attempt.

## A purge and deduplication windows

A send after `PurgeQueue` was discarded as the duplicate of a message that no longer existed. The only evidence for SQS is
LocalStack's `test_purge_queue_clears_fifo_deduplication_cache`, which has no recorded response.

| Option | Decision |
|---|---|
| End all earlier windows of the partition | No: the late repeat of a message that was already paid would be delivered again. |
| End a window when the purge cancels its task | No: a task does not store its deduplication ID, and a send during a long purge would still be lost. |
| Store the purge's snapshot ID in one row per partition, and read the task of an earlier window | Chosen. A purged task's window has ended, another finished task's has not, and a task that the purge has yet to reach gives `UNAVAILABLE`. |

An enqueue with a deduplication ID reads that row together with its other rows; the cost was not measured. After an abandoned
purge, a repeat of a message that remains gets `UNAVAILABLE` until that message is finished or its window ends. The simulation's
`DeduplicationWindows` permits a second task only if a purge selected the first. An earlier rule exempted every cancelled task of a purged queue, and so hid
that a purge also ended the windows of tasks that an operator had cancelled before. A task now records that a purge cancelled it.

## Order in a batch with an invalid entry

An invalid charge failed alone, so its refund was delivered first. LocalStack's recordings show that SQS fails the whole batch for
a missing group or deduplication ID, and its test of an invalid body expects only that entry in `Failed`. Failing every such batch
as a whole would let one bad body block other accounts. So the adapter follows SQS for the two IDs, and otherwise fails the entry
with its group's later entries. These have `SenderFault=true`, because a client may repeat a server's fault by itself, ahead of the charge.

## Counting delayed messages

Only a group's first message is `DELAYED`; its successors are `WAITING` and have no timer. A scan per `GetQueueAttributes` would grow with
the backlog. `DelayedWaitingTasks` instead keeps a histogram of their start times in the partition's record, with 16 buckets per delay, and
only in queues with a shared delay. Tasks that were already waiting at the upgrade to 0.5.0 are not in it.
