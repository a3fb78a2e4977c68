# A poll's response exceeded its size limit

**Found by** an independent tester (a model).

**How it showed.** 1,000 tasks with the longest names and keys came in 3.75 MB, against a limit of 2.5 MB.

**Cause.** Within one pull, the owner counted only payloads and headers.

**Fix.** It also counts the size of each task's record, from its pointer, and 1 KiB.

**Cost.** A full response can have fewer tasks.

**Test.** `PollSizeTest`.
