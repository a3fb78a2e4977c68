# A clock jump ended deduplication windows

**Found by.** An independent reviewer (a model), in the manual.

**How it showed.** In a test with a virtual clock, a repeat became a second task after the owner's wall clock had jumped
ahead.

**Cause.** A window ended when either shard time or the wall clock said so, because shard time stops during an outage.

**Fix.** The owner that opened a window uses shard time alone. A later owner cannot tell an outage from a clock that is
ahead. While only its wall clock says that the window has ended, it answers `UNAVAILABLE`. After a restore, which requires a
correct clock, the wall clock still decides.

**Cost.** After an outage, an ID that recurs is refused for the rest of its window in shard time, at most 5 minutes with SQS.
Two tests that expected a new task at once were changed: one expects the refusal first, and the other now restores the store.

**Alternatives.** Shard time alone would confirm and discard a new message after an outage, which is a loss.

**Test.** `DeduplicationWindowTest`.

**A rolling restart refused a recurring ID for 5 s.** An idle shard saved its time every 10 s, and at a hand-over. A trace showed that the next owner often acquires the shard before that last
commit arrives (shard time 6,485 ms at the hand-over, 435 ms at the next owner). Making the next owner wait for a release would add round trips to every move of a busy shard.
So every shard now saves its time once a second, which also shortens the doubt after a crash, and the gateway repeats an enqueue whose window certainly ends within 4 s.
The cost is one write request per second, owner and store group in an idle cluster.
