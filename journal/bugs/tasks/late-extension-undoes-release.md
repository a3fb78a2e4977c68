# A late extension hid a released message

**Found by.** An independent tester (a model), before the release.

**How it showed.** After visibility timeouts of 3,600 s and then 0, a late copy of the first call hid the message for an hour.

**Cause.** A recognized copy still extended the lease, and [a timeout of 0 leaves the attempt open](../sqs/handle-refused-after-zero-visibility.md).
A copy undid a later shortening in the same way.

**Fix.** A copy extends only if its ID is the attempt's latest. That one can be a retry, whose caller counts the lease from it.

**Cost.** None.

**Test.** `LateCopyTest.copyOfAnExtensionDoesNotUndoALaterChange`.
