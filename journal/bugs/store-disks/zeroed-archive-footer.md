# A zeroed archive footer stopped a node without naming the file

Found by an independent tester (a model). The node exited with a `BufferUnderflowException`. Nothing was lost.

**Cause.** Zeros read as a footer of length 0, whose CRC-32C is also 0.

**Fix.** An empty footer is corrupt. This has no cost.

**Test.** `ArchiveTest.namesAFileWhoseEndIsZeroed`.
