# A late push started its handler during a pause

**Found by** an independent tester (a model).

**How it showed.** A worker was stopped for longer than the lease, with a push in its socket. The operator paused the queue, which showed no leased task. The worker then restored the lease and ran the payout.

**Cause.** The owner checked the pause only for an extension with `returnTask`, which the SDKs send for a lost push, but not for a late one.

**Fix.** Extensions before the handler's start set `undelivered`, also those of TypeScript's lease thread, and the owner treats them as hand-outs.
Setting `returnTask` was rejected: on a slow link, the payload would outlast the lease again.

**Cost.** A broker of 0.4.0 refuses the field, so there the task gets a new attempt instead.

**Test.** `LateCopyTest.undeliveredTaskRegainsItsLeaseOnlyWithoutAPause`, `WorkerSessionTest.extendsLeaseOfLatePushAsUndelivered`, and `slow-links.test.js`.
