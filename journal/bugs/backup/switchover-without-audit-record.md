# A switchover left no audit record

Found by an independent tester (a model).

**How it showed.** `backup switchover` and changes of the replica sets left only the records of a running backup. By reading, a follower's `--http-listen` also accepted any address without TLS.

**Cause.** These commands use ordinary writes, which a node does not tell from a broker's. The followers did not use `ListenPolicy`.

**Fix.** They and `backup promote` first ask the leader of group 0 for a record, and fail without its answer. Recognizing their writes by the owner's name was rejected:
it would add work to every write, and a holder of a node's certificate can choose any name. Both followers apply `ListenPolicy`.

**Cost.** One more request per command.

**Test.** `ReplicaSetsBackupTest.restoresIntoANewStoreWithAnAddedSetAndAuditsTheCommands` and `followersRefuseAnUnprotectedPortBeyondLoopback`.
