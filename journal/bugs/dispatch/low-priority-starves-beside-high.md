# Low priorities starved at the owner of a high one

**Found by** an independent tester (a model).

**How it showed.** Four of eight queues got none of 4,000 leases. They shared their owner thread with a backlogged queue of a higher priority.

**Cause.** The gateway gave the lower priorities' turn to the first owner of its regular order, and each priority turn moved the priority's owner to the end of that order.

**Fix.** The highest priority has a rotation of its own, which leaves the regular order alone. The lower turn goes to the first owner that has lower priorities, and there to the first such partition. See [priorities](../../priorities.md#each-share-has-its-own-rotation).

**Cost.** While owners differ in priority, the turns of the highest no longer prefer the gateway's own broker. Not measured.

**Test.** `PriorityModelTest`.
