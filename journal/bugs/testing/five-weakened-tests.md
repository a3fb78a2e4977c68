# Five tests had become weaker

A review of the history (by a model) found these.

| Test | It had lost | Now |
|---|---|---|
| `SlowStoreGroupScenarioTest` | A full drain by polls without a wait, at one start time | Restored, as an expected failure: 34 of 60 tasks. The test of 20 start times stays. |
| `LeaseLimitScenarioTest`, low priority | Over half of an unlimited queue's leases | Restored, as an expected failure: 12 of 24, and 4 of 22 under a shared limit. The absolute bounds stay. |
| `LeaseLimitScenarioTest`, slow commits | Three of six cases, and 340 of 900 tasks | Restored. A shared limit on six partitions fails with 900 tasks (130 leases, bound 140), and is an expected failure. It still passes with 560. |
| `StoreOutageTest` | The default of key filters | It runs both ways. A filter's load rightly continues after the outage, so with filters it forbids any read of an absent row, which is what an enqueue looks up. |
| `ChaosAndDemoTest` and `chaos` | Two fault types of nodes or workers; half of the faults of replica set 0, which could hit an empty set instead | It requires two such types. Every store fault hits set 0, and half of them hit the second set too. |
