# A corrupt MANIFEST spread by checkpoint

Found by an independent tester (a model). One flipped bit on the leader stopped each replica that copied its state, and then the leader at its restart.

**Cause.** RocksDB reads its MANIFEST only when it opens, and the receiver deleted its old state first. Blob headers and footers were not verified either.

**Fix.** The source and the receiver open the checkpoint read-only. The source also compares its applied index, since RocksDB accepts a damaged last record. Every byte of a blob file is verified.

**Cost.** One open per checkpoint on each side.

**Tests.** In `GroupStateMachineTest`: `neitherSavesNorRestoresACheckpointWithACorruptManifest` and `detectsEveryFlippedByteOfABlobFile`.
