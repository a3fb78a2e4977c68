# Three procedures of the Helm chart failed as written

Found by an independent tester (a model), with the real controllers.

| How it showed | Cause | Fix |
|---|---|---|
| The example `log-level: debug` stopped every node. | Enum values had to be in upper case. | The command line ignores their case. |
| The repair of an installation replaced only the last store pod. | A rolling update waits for that pod, which is not ready without the others. | While no store pod is ready, the repair's hook deletes the StatefulSet, and the upgrade creates it again. `partition: 0` gives a deleted pod the new template. |
| Another `store.storage.size` failed after the brokers had been changed. | The claim templates are immutable. | The chart compares them before it renders anything, and names the procedure. |

**Tests.** `HelmManifestsTest.repairReplacesAllStorePodsAndOtherStorageChangesNothing`, and the settings of `HelmPodsTest`.
