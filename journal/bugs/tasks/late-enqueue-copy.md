# A late copy of an enqueue created a second task

**Found by** an independent tester (a model).

**How it showed.** A link between two brokers was cut for 18 s, on a queue with a retention of 10 s. The producer's repeat was completed elsewhere.
When the link healed, the owner applied the first copy as a new task.

**Cause.** Nothing bounded the age of a request at its owner.

**Fix.** There are three places where a copy can wait, and none of the checks needs synchronized clocks.

- Between gateway and owner. Each frame of an owner has its monotonic time, from which the gateway derives a lower bound of that clock and converts its call's deadline.
  The owner checks it before every run of an operation, not on arrival, because it can pause while it reads. A bound that is too low costs one retry.
- In the sockets of a paused gateway. For a second after a pause of 2 s or more, enqueues carry the pause's length.
- On an SDK's stream. The gateway compares each frame's client time with that of the stream's fastest frame. A tester of this fix delayed the first frame, which had no baseline;
  the SDKs now send one as soon as a stream is open, and it is measured from the stream's acceptance.

The owner compares the last two with the queue's retention. A fixed limit was rejected: it would refuse large frames on slow links for ever. A unary request that the network delays cannot be told
from a new one, and a task key may be reused after its retention, so that case has no fix.

**Cost.** Three additive fields between brokers, one copy of each request's envelope, and one round trip before the first enqueue or repair on a new link. Owners of 0.4.0 get no deadline.

**Test.** `LateCopyScenarioTest.enqueueThatArrivesAfterTheRetentionCreatesNoTask` and the two `refusesAnEnqueue` cases of `LateCopyTest`. The first version of the scenario passed without the fix,
because the receiving end of the broken link gave up its shards; it now sends in both directions.
