# A restore refused a new store with an added replica set

Found by an independent tester (a model).

**How it showed.** After `store replica-sets --add` on a new store, a restore or standby failed with "the store is not empty".

**Cause.** A shard counted as used once it had commits, and the move of an empty shard makes some.

**Fix.** A moved shard is judged by its rows and its owner.

**Test.** `ReplicaSetsBackupTest.restoresIntoANewStoreWithAnAddedSetAndAuditsTheCommands`.
