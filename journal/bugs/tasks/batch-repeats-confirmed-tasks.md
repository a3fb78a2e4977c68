# A batch that repeated confirmed tasks before a failed one never succeeded

**Found by** a review (a model) of both SDKs. After `[A, B]` was confirmed and `[C]` failed, every `enqueueTasks([A, B, C])` got a retryable `UNAVAILABLE`.

**Cause.** A client forgets confirmed tasks, so A and B got new positions behind C, and the batch seemed to reorder them.

**Fix.** The client looks such tasks up. If they exist with the same content, it sends the batch. If one is new, the batch gets the error of a suspended key, which is not retryable.

**Cost.** One lookup per such task. A repeat of a task that deduplication discarded, or whose retention has ended, counts as new.

**Tests.** `ProducerTest` and `slow-links.test.js`.
