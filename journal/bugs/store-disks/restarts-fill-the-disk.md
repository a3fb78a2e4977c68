# Restarts filled the disk

Found by an independent tester (a model). Each start of an idle node took another 32 MiB per group.

**Cause.** Each start begins a preallocated segment, and truncation counts only the bytes of entries.

**Fix.** A start shortens each segment that is less than half used.

**Cost.** Those files are not recycled.

**Test.** `SegmentedLogTest.keepsNoPreallocatedSpaceOfEarlierStarts`.
