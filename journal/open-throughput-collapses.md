# Three throughput collapses that remain

Earlier benchmarks (run by models) found them. `ThroughputCollapseTest` has an expected failure for each. Its costs are assumptions of the model, not measurements.

| Collapse | In the model | On real processes |
|---|---|---|
| Unlimited retries on saturated CPUs | A try costs 2% of a task. Less than half of the load is handed out 12 s after a stall. | See below |
| Starved CPUs | Round trips rise to 0.5 to 2.5 s. For 20 s, about 60 of 300 tasks/s are handed out. | Not tried |
| Waiting tasks on PostgreSQL | A row that a checkpoint has seen costs four more. After 4 s without workers, about 1,100 of 3,000 tasks/s are handed out for 20 s. | Not tried |

Eight brokers on three CPUs of a busy machine got 14,000 tasks/s from plain gRPC streams with a timeout of 0.5 s. In the 50 s after a store pause of 5 s, the producers
never caught up: 1,700 to 14,200 enqueues/s were confirmed, while 9,800 to 15,500 tasks/s were handed out. So many answers came after their timeout. With 0.4.0, which was already
behind before the pause, the figures were 300 to 13,600 and 4,400 to 14,100. In both runs, every confirmed task was delivered.
