# A retried release hid its message

**Found by.** An independent tester (a model), before the release.

**How it showed.** `ChangeMessageVisibility` to 0 was retried after a takeover. It succeeded, and the message was invisible for another timeout.

**Cause.** The retry got `STALE_EPOCH`. The adapter exchanged the receipt by an extension, which restored the lease, and the
owner then ignored the release as a copy.

**Fix.** The owner answers a known release before it checks the epoch, as it does for other repeats. The adapter exchanges
receipts with `confirm_only`, which leaves the lease as it is, because two copies can both get `STALE_EPOCH`.

**Cost.** None.

**Test.** `SqsRepeatedReleaseTest` and `LateCopyTest.repeatedReleaseThatKeepsItsReceiptSucceedsAfterATakeover`.
