# `store init` answered before the other nodes had joined

**Found by** an intermittent failure of `StoreNodeTest`.

**How it showed.** A test stopped the first node right after the initialization. The other two stayed empty, and the store served nothing until that node returned.

**Cause.** The node answered as soon as it had a cluster ID. Its peers adopt the ID at their next status exchange, and may vote only after a survey that needs the first node.

**Fix.** The node answers once it has seen every member intact in every group.

**Cost.** The initialization takes a few status exchanges longer.

**Test.** `StoreNodeTest.toleratesLossOfFirstNodeAsSoonAsInitializationReturns`.

**Follow-up.** An independent tester (a model) found that the command then timed out on a node that was joining an existing cluster. Only an initial member waits (`InitializationTest`).
