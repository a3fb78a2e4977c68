# `helm rollback` made an empty store of lost volumes

Found by an independent tester (a model). A rollback applies the stored manifest of its revision, and that of an installation has the Job that initializes the store.

**Fix.** The Job is kept by upgrades, so a rollback finds it finished. In case someone deletes it, its pod needs a service account that only a hook of an installation or upgrade creates, and that a rollback's hook deletes.
A later installation takes the next free name. The Job cannot be a hook itself: Helm would wait for it before the nodes exist, or wait for the nodes before it starts.

**A second trigger,** found by another tester: an upgrade without values reuses `store.initializeOnUpgrade`. The clients' Service now names the Job that this value has started, and the value counts again only while that Job can still succeed.
A third tester showed that the store's StatefulSet, which first had that name, is deleted by a documented procedure.

**Limit.** A revision that an earlier chart has stored cannot be changed, and it has no record of a repair, so the upgrade steps cover both.

**Tests.** `HelmManifestsTest`: `rollbackInitializesNoStore`, and the end of `repairReplacesAllStorePodsAndOtherStorageChangesNothing`.
