# The Raft library's buffer pool exhausted the heap

Found by an independent tester (a model). Under repeated pauses of its peers, a replica with a 768 MiB heap exited after about 4 minutes.

**Cause.** The library pools 256 request buffers per thread, and each keeps the size of its largest request, up to 4 MiB.

**Fix.** `RaftLibrary` turns the pool off.

**Cost.** One allocation per replication request.

**Test.** `RaftLibraryTest`.
