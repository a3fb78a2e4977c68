# A replaced archive file went unnoticed

Found by an independent tester (a model). With the index files of two groups exchanged, a replica passed `store verify`, and 47 of 100 finished task keys created second tasks.

**Cause.** The archive's manifest listed only names.

**Fix.** It also has a hash of each file's first and last 4 KiB, and a node with another file exits at its start.

**Cost.** A second metadata key, because 0.4.0 must still read the plain list during a rolling upgrade. Files of 0.4.0 get their hashes with the next manifest.

**Test.** `GroupStateMachineTest.refusesAnArchiveIndexOfAnotherState`.
