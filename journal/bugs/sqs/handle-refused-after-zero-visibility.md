# A handle expired with a visibility timeout of 0

**Found by.** An independent tester (a model).

**How it showed.** `DeleteMessage` was refused after `ChangeMessageVisibility` to 0, although nobody had received the message
again.

**Cause.** The adapter released the task, which ends its attempt.

**Fix.** `ReleaseTaskRequest.keep_receipt` ends only the lease, as an expiry does. The lease can be restored afterwards, so
the release has a request ID, and a late copy changes nothing.

**Cost.** Two additive fields in the protocol.

**Test.** `SqsMessageTest.keepsAHandleValidAfterAVisibilityTimeoutOfZero` and `HandOutConfirmationTest`.
