# A purge dropped a pending cancellation of successors

Found by an independent tester (a model). A running charge had a pending cancellation with `cancelSuccessors`. A purge of its queue cancelled it alone, and its payout in another queue ran.

**Cause.** A cancellation chose its successors only from its own request.

**Fix.** A repair by filter cancels the successors below the higher of its own limit and the pending one. It costs nothing.

**Test.** `DeferredCancellationTest.purgeCancelsSuccessorsOfPendingCancellationInOtherQueue`.
