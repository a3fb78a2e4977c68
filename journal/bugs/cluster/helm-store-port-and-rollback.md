# Helm procedures left the store's rolling update stuck (partly open)

Found by an independent tester (a model). With another `store.port`, the first restarted pod reached no peer. A rollback from 5 store nodes to 3 deleted two members and restarted a third, so enqueues failed.

**Cause.** A rolling update waits for a readiness that neither change lets the first pod reach.

**Fix.** The chart refuses another port while a store pod is ready, and the manual gives the steps with a full stop.

**Open.** A rollback applies stored manifests and renders no template, so the chart cannot refuse it. Only a hook with a Job could, and Helm 3 already fails once at such revisions. The manual names the case and its repair.

**Test.** `HelmManifestsTest.refusesAnotherStorePortWhileTheStoreServes`.
