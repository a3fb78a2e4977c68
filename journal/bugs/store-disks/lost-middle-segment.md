# A missing segment brought back a truncated entry

Found by an independent tester (a model). The replica applied the truncated entry, and as the leader lacked a confirmed task.

**Cause.** A truncation only starts a new segment, and a start accepted whatever files existed.

**Fix.** `SegmentManifest` lists each segment's first index, salt and size. Erasing the truncated entries instead would not have shown a replaced file.

**Cost.** Two more fsyncs for each new 32 MiB segment and each truncation.

**Tests.** `SegmentedLogTest.detectsAMissingSegmentThatReplacedTruncatedEntries` and `GroupStorageTest.detectsAnOlderVersionOfOnePart`.
