# A slow store group held every poll without a wait

**Found by** the developer (a model) of [the limit for streams](store-group-holds-worker-slots.md). In the simulation, four pollers did not lease 60 tasks of a healthy group in 3 s beside a slow one.

**Cause.** Such polls were exempt from the slow groups' share of the credits, because a pull that excludes slow tasks could return nothing while tasks are ready.

**Fix.** Beyond that share, their pulls go to owners with other tasks first, and take slow tasks only if the owner has no other. A poll that already has a task is not exempt.

**Cost.** A new field of `Pull`, which an owner of 0.4.0 ignores. Within the share, or if only slow tasks are ready, a poll still waits for their commit: it must not return nothing, and slow groups must not starve.

**Tests.** `SlowStoreGroupScenarioTest`: `pollsWithoutAWaitDrainTheFirstGroupWhileTheSecondIsSlow` and `noPollWithoutAWaitIsEmptyWhileTheSlowGroupHasTasks`.
