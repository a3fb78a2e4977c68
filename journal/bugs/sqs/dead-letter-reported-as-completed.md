# A dead-lettered SQS message was reported as completed

**Found by** an independent tester (a model). A payout that a redrive policy had moved looked like a paid one in its result, its history and the feed.

**Cause.** The adapter ended the move with an ordinary completion.

**Fix.** It reports a failure with `moved_to_queue`. The task gets the event `deadLettered` with the target's name, and is cancelled in the same commit.
The state `deadLettered` was rejected: it keeps the payload, prevents the queue's deletion, and allows a redrive beside the copy.

**Cost.** One more field in the public API. Moved messages count as `cancelled`. Those that 0.5.0 moved stay `completed`.

**Test.** `SqsDeadLetterTest.reportsAMovedMessageAsCancelledWithItsDeadLetterQueue`.
