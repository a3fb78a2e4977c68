# Upgrades with a full stop

**Problem.** 0.4.1 kept the wire version of 0.4.0, so that it could be rolled out node by node. Each fix that changed a message then needed a second path
for an older peer. Gateways recognized an old owner by a missing clock field and refused some requests, and a batch negated queue IDs so that an old owner would reject it.
Owners recognized an old gateway by a missing call ID prefix. Only mocks of the old behavior tested these paths, and several known issues needed a process of 0.4.0.

**Options.** Keeping the paths would have tied every change of the node protocol to them. A capability exchange would have named the cases, but kept both paths.
Raising the wire version costs one stop of all nodes, during which the SDKs retry. We chose that, and deleted the paths from the brokers, the command line and both SDKs.

**What looked like such code, and stays.**

- A change has two digests. The first is the key of a row that lives for 7 days. With only the second, a retry that spans the upgrade would miss its row and apply the change again.
- The defaults for fields that older rows lack, and `is_enqueued_task_key`, serve stored data.

**A wrong guess.** The scripted brokers of both SDKs' tests sent no identity, so most worker tests ran the path for brokers before 0.4.0, which returned no credits.
The tests of claims had never seen a recall. They now return the credits, as a broker does.

**Tests.** No suite opened a PostgreSQL database that an earlier release had written. `PostgresUpgradeTest` now loads dumps made with the released builds. A copy of the server's files
would be closer to an upgrade, but opens only on one major version of PostgreSQL. A dump changes the database's identity, so the test records the new identity before a broker starts.
