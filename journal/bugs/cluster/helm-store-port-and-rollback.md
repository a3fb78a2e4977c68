# Helm procedures left the store's rolling update stuck (partly open)

Found by an independent tester (a model). With another `store.port`, the first restarted pod reached no peer. A rollback from 5 store nodes to 3 deleted two members and restarted a third, so enqueues failed.

**Cause.** A rolling update waits for a readiness that neither change lets the first pod reach.

**Fix.** The chart refuses another port while a store pod is ready, and the manual gives the steps with a full stop.

A rollback renders no template, but it runs the hooks of its target revision. Each change of the store's replicas, port or storage adds an immutable ConfigMap, and each revision has a `pre-rollback` hook that creates the next one.
That fails once the change has been made, before Helm applies anything. It also ends the rollback that failed halfway after the volumes had grown. A hook with a Job would need an image and access to the API.

**Cost.** Helm leaves a refused rollback as `pending-rollback`, until a rollback to the deployed revision. That includes the automatic rollback of a failed upgrade that has changed these values. A change that has been undone still refuses the rollback.

**Open.** Helm 3.19 fails once at a rollback to a revision with an object that exists but is not in the latest manifest. Those are the kept Job, and the ConfigMap after a refusal. The Job must stay, or the rollback would create it again.

**Test.** `HelmManifestsTest.refusesAnotherStorePortWhileTheStoreServes` and `refusesARollbackPastAChangeOfTheStore`.
