# A removed replica that restarts keeps the health degraded

**Found by** an independent tester (a model).

**How it showed.** A replica was replaced while it was down, and then restarted. A restarted broker with its address in `--store` reported it as recovering.

**Cause.** `LeaderRouter` keeps every address that any node lists, and the removed node lists itself.

**Fix.** The client forgets a node that the members no longer list.

**Test.** `RaftStoreClientTest.forgetsARemovedReplicaThatStillListsItself`.
