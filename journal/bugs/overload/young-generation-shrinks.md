# A local broker stayed at a tenth of its capacity after an overload

**Found by** an independent tester (a model), as a part of [another bug](overload-halves-throughput.md). A developer (a model) found this cause.

**How it showed.** With one broker and three store nodes of `cluster up` on 4 CPUs, `bench overload --cases ALL_QUEUES` had 12 and 23% of the capacity 10 s after the overload, in two runs. The collector took 1.5 of the CPUs.

**Cause.** With less than 1.5 cores per node, `cluster up` lets the parallel collector size the heap, to save memory. Every JVM also had `-XX:MaxGCPauseMillis=10`, which is meant for G1. So each longer pause shrank the young generation,
from 1.3 GiB to about 20 MiB. By then most tasks in flight survived a collection, and the pauses got no shorter. Nodes that were started otherwise have a fixed young generation, and were not affected.

**Wrong guess:** that a backlog of ordinary rows kept the cluster slow. After a full collection, the heap had 94 MiB and no backlog.

**Fix.** A local node with the parallel collector gets no pause goal.

**Cost.** Under load, such a node uses more of its heap, and its pauses are longer and rarer.

**Test.** `NodeJvmTest`.
