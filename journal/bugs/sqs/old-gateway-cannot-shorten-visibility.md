# A broker of 0.4.0 could not shorten a visibility timeout

**Found by.** An independent tester (a model), before the release.

**How it showed.** In a rolling upgrade, `ChangeMessageVisibility` from 12 h to 1 s succeeded, and the message stayed invisible.

**Cause.** An upgraded owner [shortens a lease only with `allow_shortening`](../tasks/late-extension-copy.md), which 0.4.0 never sets.

**Fix.** An extension with an explicit duration replaces the deadline if its gateway sends no `call_id_prefix`, as those of 0.4.0 do.
Repeated polls, claims and exchanges of receipts still keep a later deadline.

**Cost.** Until its gateway is upgraded, a late extension can shorten a lease, as in 0.4.0.

**Alternative.** Limiting this to tasks leased by the worker `sqs` would make the core depend on a name that any client can choose.

**Test.** `LateCopyTest.extensionFromAGatewayOfThePreviousReleaseReplacesTheDeadline`.
