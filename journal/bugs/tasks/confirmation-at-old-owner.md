# A confirmation could shorten a lease at an owner of 0.4.0

**Found by** an independent tester (a model), in the code; shown with a scripted owner.

**Cause.** That release ignores `confirm_only`, and every extension replaces the deadline. If a shard moved to it between an SQS receive and its confirmation, that undid a longer visibility timeout.

**Fix.** The gateway answers `UNAVAILABLE` instead of sending it. The exchange of a handle before a deletion or release sets `allow_shortening`, and still passes.

**Cost.** Such a receive does not count toward `maxReceiveCount`. A confirmation on a new link waits for the owner's first frame.

**Test.** `OldOwnerTest.getsOnlyAConfirmationThatMayShortenTheLease`.
