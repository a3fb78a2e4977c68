# Two running brokers with one name replaced each other

**Found by** the developer (a model) of the [membership](../../membership.md), who listed it as a cost. In a unit test, the view changed for as long as both sent heartbeats,
and each such change moves all shards of that name.

**Cause.** Every heartbeat replaced any other incarnation of its name, so that a restart need not wait for a timeout.

**Fix.** Only a new process does so. The replaced one still receives views, logs an error, is not ready, and joins when the name is free. The built-in store
ignores the heartbeat of another incarnation whose view has the name. With PostgreSQL, that broker writes no heartbeat.

An exit of the replaced process was considered and not built: its supervisor would restart it, and it would then replace the other.

**Cost.** No format changes. With PostgreSQL, either process may keep the name, and a 0.4.0 broker always takes it.

**Tests.** `MembershipServiceTest.keepsTheLaterOfTwoLiveProcessesWithOneName`, and `StoreConformanceSuite.readmitsReplacedIncarnationOnlyWhenItsNameIsFree` on all stores.
