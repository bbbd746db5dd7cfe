image:
  # Required: the repository to which you have pushed the image of the Dockerfile.
  repository: ""
  # Default: the chart's appVersion. The coordinators and each worker set can override it.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Required: a URI such as s3://BUCKET/PREFIX?credentials=role, or a directory in `volumeMounts`.
store: ""

# Required: a Secret with the key `secret` and, with `tls`, the key `cluster.p12`.
secretName: ""

# During a rotation, a second Secret whose `secret` and `cluster.p12.pem` the nodes also accept.
acceptedSecretName: ""

# With false, the connections between pods are authenticated but not encrypted.
tls: true

# Spreads the pods over the values of this node label, and gives each node its own as --zone.
# The pod must have the label too. Set it to "" on a cluster without zones.
zoneLabel: topology.kubernetes.io/zone

# The local address of all sockets. `kubectl port-forward` needs one that includes loopback.
listenHost: 0.0.0.0

# For all pods.
env: []
envFrom: []
volumes: []
volumeMounts: []
serviceAccountAnnotations: {}

coordinators:
  # 1, 3 or 5. A change needs `weir store adopt`.
  replicas: 3
  tag: ""
  # HTTP is on the next port.
  port: 7400
  cpu: 1
  memory: 1280Mi
  # The size of each Raft log's persistent volume, or "" for an emptyDir.
  storage: 2Gi
  storageClassName: ""
  nodeSelector: {}
  tolerations: []

workers:
  # One Deployment each, with `replicas` or `autoscaling`, and optionally `tag`.
  # An upgrade of Weir moves the jobs from one set to the other.
  sets:
    blue:
      replicas: 3
      # autoscaling: {minReplicas: 3, maxReplicas: 30}
    green:
      replicas: 0
  # HTTP is on the next port.
  port: 7410
  # The request, and the number of event-loop threads. There is no limit, since throttling delays heartbeats.
  cpu: 4
  # The request, the limit and --worker-memory.
  memory: 8Gi
  # The local cache of state files, on the node's disk.
  diskCacheGib: 20
  # How long a terminating pod waits for the other workers to load its state and take its tasks.
  drainTimeoutSeconds: 300
  # How many pods a rolling update adds at once. With 100%, the tasks move less often.
  maxSurge: 25%
  # The external metric that has the value of max(weir_workers_needed).
  autoscalingMetric: weir_workers_needed
  # For the workers only, such as the secrets of a job's parameters.
  env: []
  volumes: []
  volumeMounts: []
  nodeSelector: {}
  tolerations: []
