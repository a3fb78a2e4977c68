# The Helm chart

**Problem.** Payments teams deploy on Kubernetes, and had to derive probes, names and certificates from a page about systemd. No cluster was available for tests, so the choices below come from
Kubernetes' documented behavior, not from runs.

| Question | Chosen | Rejected |
|---|---|---|
| Zones | One StatefulSet with a spread constraint | One StatefulSet per zone could pass `--zone` on every version of Kubernetes, but an upgrade would restart all three at once. |
| Start order | Parallel | An ordered start waits for the first node, which is not ready without the others. The price is that an update stops its first pod without checking the rest. |
| Initialization | A plain Job, rendered only at installation | A post-install hook runs after `--wait`, which waits for ready nodes. A Job at every upgrade would turn lost volumes into an empty store. |
| Brokers | A StatefulSet without volumes | A Deployment's pods have no host names for a certificate, and a new name at each restart moves shards. |
| Certificates | One with wildcards, in a Secret that the user creates | Helm's functions cannot add the URI that marks a node, and would put the authority's key into the release. |
| Alert rules | Passed with `--set-file` | A chart cannot read outside its directory, and a copy would drift. |
| An autoscaler's figures | `includeAge` on the queue | The listing of backlogs omits a queue whose figure is 0, which an autoscaler takes for an error. A series per queue has no bound. |

**Tests.** conda-forge has no offline schema validator, but it has `kube-apiserver` and `etcd`, which check more: the values of fields, and the Pod Security Standards. The test also submits
a misspelled field and an unsafe pod, and expects both to be refused. The second test reads the rendered pods and runs them as processes, so it follows changes to the chart.
The PodMonitors and the PrometheusRule passed the same validation once, with the definitions of the Prometheus Operator 0.96.0, which the tests do not have.
