# A stopped stream kept its slots during an outage

**Found by** an independent tester (a model). While one replica set was down, a worker that had once reconnected ran only half of its slots for healthy queues.

**Cause.** A routing hint stopped one of its streams, whose credits return with `unsubscribed`. The gateway [withholds that](../sdks/shutdown-in-outage.md) until every shard has an owner.

**Fix.** Meanwhile it returns the credits in `returned_credits`, which the SDKs of 0.4.0 accept too.

**Cost.** The SDKs could no longer tell from unused credits that notices were due; see [the second loss](stopped-stream-lost-twice.md).

**Test.** `OwnerLinkTest.stoppedStreamReturnsItsCreditsWhileAnOwnerIsSilent`.
