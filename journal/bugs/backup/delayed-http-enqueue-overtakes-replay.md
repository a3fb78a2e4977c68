# A delayed Python or Go enqueue overtook the replay

**Found by** an independent tester (a model).

**How it showed.** A proxy held a refund's first try until a restored cluster was ready. The try succeeded, and the replayed charge came after it. Java and TypeScript suspended the key.

**Cause.** An HTTP try states its age when it is written, and the network can hold it afterwards. Nothing else tied it to the time before the restore, as a stream's history ID does.

**Fix.** The SDKs send the history IDs that they know. A shard whose ID is not among them refuses the try with `UNAVAILABLE`, and names the ID. A try that has the ID was written after that refusal,
so the age that it states reaches beyond the loss. It is a list because replica sets that were recovered alone have IDs of their own.

A single current ID, as on a stream, was rejected: an idle HTTP client does not learn of a restore, so its replay would be taken for an old call.

**Cost.** One header per request. On a cluster that has ever been restored, each client's first enqueue takes a second try.

**Test.** `CallAgeTest.tryThatDoesNotKnowTheLossIsRefusedUntilItNamesItsHistoryId`, and the SDKs' tests of the header.
