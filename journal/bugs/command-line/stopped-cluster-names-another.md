# The directory of a stopped cluster addressed another cluster

**Found by** an independent tester (a model).

**How it showed.** Two local clusters used the default ports in turn. `task cancel --all` with the stopped one's `--data-dir` cancelled a task of the running one.

**Cause.** Commands took the addresses from `cluster.json`, which outlives the processes.

**Fix.** A command, `bench` included, uses those addresses only while a node of that directory holds its PID file.

**Test.** `ClusterCommandTest.keepsDataAcrossDownAndUpAndNeverInitializesAgain`.
