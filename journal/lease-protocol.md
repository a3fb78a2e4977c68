# Lease protocol

## Problem

A write that times out can still commit. If the owner moves its read limit past that write, the task is stored but never
loaded; with deduplication, the producer's retry then finds the row and reports success for a task that nobody will run.
Owners also change while old ones keep writing. At 0.5% timeouts, a remedy that stops a shard for the store's timeout (1 s) would
decide the p99 by itself.

## Options

| Option | Verdict |
|---|---|
| Renew, then read to learn what landed, with the shard closed meanwhile | Safe, but two more round trips after a full timeout, and decided state has to be rolled back. |
| One write in flight per shard | Simple, but one hot partition gets one batch per commit latency, and every request waits half a commit on average. |
| Consecutive sequences, pipelined, resent unchanged under the next epoch | Chosen. The store applies only `lastSequence + 1`, so committed state is a prefix of decided state, a resend is idempotent, and nothing is ever rolled back. |

The first two were rejected on these counts of round trips and were not built.

## Decisions made while building it

- **Shard time travels in the commit**, not in a row. It costs 8 bytes instead of a put, and the store can expire rows against it
  without knowing what they are.
- **`FENCED` carries the lease record.** An owner compares the record's owner ID with its own, so it needs no table of epochs
  that it has replaced: its own renewal never ends its tenure, and another owner always does, at once.
- **No hand-over message.** The old owner stops deciding when the view arrives. The new one needs two store round trips to
  acquire (the first only learns the epoch), by which time the old owner's commits have landed. If one is fenced all the same, its
  gateway retries it, since every request but an operator's repair is idempotent. A crash and a graceful stop so share one path.
- **A placeholder row replaces "keep writes until earlier reads end".** A row is pinned from the start of its read and from each
  change until its commit. Nothing can write a row that is being read, so a read result is never older than memory.
- **Index rows are derived from the task's record when a batch is sealed.** They cannot disagree with it, and a task that is
  enqueued and leased in one batch never writes a ready row.
- **The ack watermark advances when a partition drains, or when someone asks for it.** Dispatch uses the ready index, not the
  watermark, so keeping it exact at all times would need a second ordered structure on the hot path for no reader.
- **An indefinite result does not trigger a retry; the deadline does.** A store that fails at once would otherwise be retried
  in a busy loop. A request that a later one has overtaken counts as overdue at once, like TCP's fast retransmit.
