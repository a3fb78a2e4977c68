# A replaced archive file went unnoticed

Found by an independent tester (a model). With the index files of two groups exchanged, a replica passed `store verify`, and 47 of 100 finished task keys created second tasks.

**Cause.** The archive's manifest listed only names.

**Fix.** It also has a hash of each file's first and last 4 KiB, and a node with another file exits at its start.

**Cost.** Release 0.4.1 kept the hashes under a second metadata key, so that 0.4.0 could read the plain list. State format 3 has one manifest, and the files of an older state get their hashes with its next version.

**Test.** `GroupStateMachineTest.refusesAnArchiveIndexOfAnotherState`.
