# Concurrent polls returned nothing while tasks were being read

**Found by** a developer (a model), by reading. On a real broker, 24 polls at a time arrived together for evicted queues with 50 ready tasks, and reads took 50 ms. 2,000 of 2,400 polls were empty.

**Cause.** An owner announces one task per partition that it is reading. The first poll's pull used that up, and the others took the missing announcement for proof that nothing was ready. They repeated their probes only once.

**Fix.** The answer to a probe says whether it found tasks, and the poll probes such an owner again until it has none.

**Cost.** More probes during such reads. `OwnerFrame` has a new field; with a broker of 0.4.0 at either end, the behavior is the old one.

**Test.** `OwnerMemoryScenarioTest.concurrentPollsFindAllTasksOfAnEvictedQueue`.
