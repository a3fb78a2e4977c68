# A throughput collapse that remains

Earlier benchmarks (run by models) found it. `ThroughputCollapseTest` has an expected failure for it. Its costs are assumptions of the model, not measurements.

| Collapse | In the model | On real processes |
|---|---|---|
| Waiting tasks on PostgreSQL | A row that a checkpoint has seen costs four more. After 4 s without workers, about 1,100 of 3,000 tasks/s are handed out for 20 s. | [Not reproduced with spare capacity](../../postgres-store.md#the-cost-of-a-backlog) |
