# See docs/kubernetes.md.

# Required: the image that the repository's Dockerfile builds, with its tag or digest.
image: ""
imagePullSecrets: []

# Required: the URL at which players and hosts reach the Service, such as https://quiz.example.com.
url: ""

# The Secret with the output of `fairbuzz cluster init --for-helm`.
secretName: fairbuzz

# The node count. With null, an installation starts replicationFactor nodes, and an upgrade keeps the current count.
replicas: null
# The routers look for this many nodes, so never scale beyond it.
maxReplicas: 24
# 3 or 5. It selects the founders, so never change it after the installation.
replicationFactor: 3
# With false, pods may share a machine, and need no zone. Only for trials: one failure can then stop all games.
spread: true

# Further node settings, such as storage.retention_s: 2592000.
settings: {}
javaOptions: ""

# A node sizes its thread pools from requests.cpu, and takes a quarter of limits.memory, up to 2 GiB, as its heap.
# Set no CPU limit: throttling pauses the node during a burst of answers.
resources:
  requests:
    cpu: 2
    memory: 4Gi
  limits:
    memory: 4Gi

storage:
  size: 20Gi
  # It needs hard links, and volumeBindingMode: WaitForFirstConsumer. With "", the default class applies.
  className: ""

# The longest stop. A restart takes seconds; a scale-down first copies the node's replicas to other nodes.
terminationGracePeriodSeconds: 3600

# Both apply to all pods.
nodeSelector: {}
tolerations: []
podSecurityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile:
    type: RuntimeDefault

clusterDomain: cluster.local
ports:
  client: 7400
  router: 8080

# HAProxy, which sends each player to the node that their endpoint names.
router:
  image: haproxy:3.2
  replicas: 3
  # For each router. A player takes two.
  maxConnections: 50000
  resources:
    requests:
      cpu: 1
      memory: 2Gi
    limits:
      memory: 2Gi

# The Service serves plain HTTP. TLS ends at the Ingress, or at a load balancer that the annotations configure.
service:
  type: ClusterIP
  port: 80
  annotations: {}

ingress:
  enabled: false
  className: ""
  annotations: {}
  tlsSecretName: fairbuzz-tls

serviceMonitor:
  enabled: false
  labels: {}
  # The entry of a Secret that holds an API key for /metrics.
  apiKeySecret:
    name: fairbuzz-metrics
    key: api-key

# The continuous backup.
backup:
  # Such as s3://backups/quiz. With "", no follower runs.
  archive: ""
  # Its entries become environment variables: FAIRBUZZ_API_KEY, AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  secretName: fairbuzz-backup
  historySeconds: 86400
  resources:
    requests:
      cpu: 500m
      memory: 2Gi
    limits:
      memory: 2Gi
