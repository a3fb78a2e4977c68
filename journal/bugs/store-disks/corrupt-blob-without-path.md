# A corrupt blob stopped a node without naming a path

Found by an independent tester (a model). The node exited with only `Blob CRC mismatch` or `Magic number mismatch`. Nothing was lost.

**Cause.** RocksDB's errors name a table file, but no blob file.

**Fix.** Failures of the state name its directory. This has no cost. Searching for the file was rejected: reading every blob would delay the exit of a replica
that can no longer serve, and the remedy is to empty the directory anyway.

**Test.** `GroupStateMachineTest.neitherCopiesNorServesACorruptLargeValue`.
