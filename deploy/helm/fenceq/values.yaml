# See docs/kubernetes.md.

image:
  # No image is published. Build the Dockerfile, and push the result to your registry.
  repository: fenceq
  # Empty selects the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Secrets that exist before the installation. Nodes reload them without a restart.
# With ca.crt, tls.crt and tls.key. Empty selects NAME-tls.
tlsSecret: ""
# With tokens.json. Empty selects NAME-tokens.
tokensSecret: ""

clusterDomain: cluster.local

spread:
  # No two store nodes, and no two brokers, share a Kubernetes node. Turn it off only for a trial.
  hosts: true
  # The store nodes are spread evenly over at least three zones. Turn it off if the cluster has fewer.
  zones: true

store:
  # After the installation, a change needs `fenceq store replicas`.
  replicas: 3
  port: 7500
  httpPort: 7501
  # Only the installation initializes the store, so that lost volumes never become an empty store unnoticed.
  # Set this for an upgrade that repairs an installation whose store has never started. It has no further effect once that has succeeded.
  initializeOnUpgrade: false
  # Further options of `fenceq store`, such as {memory-mib: 4096}.
  settings: {}
  javaOptions: ""
  storage:
    size: 100Gi
    # Empty selects the default class.
    className: ""
  # There is no CPU limit, because a throttled node misses its heartbeats.
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}

broker:
  replicas: 3
  port: 7400
  peerPort: 7401
  # Further DNS names under which clients reach the brokers. The certificate needs them too.
  allowedHosts: []
  # Further options of `fenceq broker`, such as {owner-threads: 2}.
  settings: {}
  javaOptions: ""
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}

# These resources need the Prometheus Operator.
monitoring:
  # Creates a PodMonitor for the brokers and one for the store nodes.
  enabled: false
  # With the key token: a token with the action read on all queues. Empty selects NAME-monitoring.
  tokenSecret: ""
  # The labels by which your Prometheus selects these resources.
  labels: {}
  # Creates a PrometheusRule: --set-file monitoring.alertRules=monitoring/alerts.yml
  alertRules: ""
