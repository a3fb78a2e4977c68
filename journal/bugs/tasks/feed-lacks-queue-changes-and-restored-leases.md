# The feed lacked concurrent queue changes and restored leases

**Found by** an independent tester (a model). Of 400 concurrent changes of a queue, about 350 had an event. A task whose expired lease was extended was `leased`,
while its last event said `expired`.

**Cause.** The first partition derived its events from the difference between two descriptors, and skips a version that a later one has overtaken. It recorded nothing if an update created it.
An extension published no event.

**Fix.** The catalog counts the changes in the descriptor, and the partition records the difference of the counts (`QueueChanges`). The skipped changes were concurrent, so only the alternation of pauses
and resumptions has an order. A restored lease has the new event `leaseRestored`; reusing `leased` would have broken readers that count attempts by it.

**Cost.** Two numbers per descriptor. One commit records at most 10,000 changes of each kind, which takes that many updates while the partition is unreachable.

**Test.** `ChangeFeedTest` and `QueueChangesTest`. The simulation's `ChangeFeeds` checks that the events alone tell whether a task is leased.
