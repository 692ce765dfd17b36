# An image built from deploy/Dockerfile. Required.
image: ""
imagePullSecrets: []

# A Secret whose key "cell" is the file from `kiteline secret`. The chart makes none, so an uninstall cannot lose it.
secretName: kiteline

# The most rooms that the cell should carry. From 1,000, a new cell has five members and API nodes.
rooms: 0

clusterDomain: cluster.local
# "::" serves IPv6 as well.
listen: 0.0.0.0
# For every node. Each flag is also a variable, so S3 and its credentials go here.
env: []
envFrom: []

# Every role has these:
#   cores      its CPU request, and all that admission counts on. There is no CPU limit, since throttling delays packets.
#   memory     its request and its limit.
#   storage    the size of each pod's volume. API nodes, mixers and edges have an emptyDir instead.
#   args       more flags: see `kiteline ROLE --help`.
#   pod        more fields of its pods' spec, such as nodeSelector, tolerations or serviceAccountName.
# Relays, mixers and edges also have:
#   drainSeconds   how long a pod may take to hand over its work after SIGTERM.
#   maxReplicas    the most that autoscaling starts. replicas is then the fewest.

control:
  # How many hold the ledger: 3 or 5. By default it follows from rooms. It counts only at a cell's first start:
  # later, see "Changing the control nodes" in docs/operations/operating.md.
  members: null
  # There are at least as many as members. Any more serve the API only.
  replicas: 3
  cores: 2
  memory: 4Gi
  storage: 20Gi
  storageClass: ""
  # Where the public reaches the API, such as https://api.example.com. By default, its Service inside the cluster.
  publicURL: ""
  service: {type: ClusterIP, annotations: {}}
  args: []
  pod: {}

# Control nodes that are not members, and hold the clients' signaling streams. Clients turn to control's URL only while none answers.
api:
  # By default, none under 1,000 rooms. From there, one for each 10,000 streams, at six for each room, and a spare.
  replicas: null
  cores: 2
  memory: 4Gi
  # Where the public reaches them. It is required if control has a publicURL, and should differ from that.
  publicURL: ""
  service: {type: ClusterIP, annotations: {}}
  # They also get control's args.
  args: []
  pod: {}

store:
  # Before you lower this, see "Removing any other node" in docs/operations/operating.md.
  replicas: 3
  cores: 2
  memory: 4Gi
  storage: 500Gi
  storageClass: ""
  args: []
  pod: {}

# A relay uses its machine's network, so each needs a machine with no other relay.
relay:
  replicas: 3
  maxReplicas: 20
  cores: 4
  memory: 8Gi
  # The volume keeps unsaved speech through a crash or a drain that ran out of time. With "", an emptyDir loses that with its pod.
  storage: 20Gi
  storageClass: ""
  # A relay waits for a WHIP encoder's show to end, since an encoder cannot move.
  drainSeconds: 3600
  # Where speakers reach each relay. $(HOST_IP), $(NODE_NAME) and $(POD_NAME) are filled in, as in "$(NODE_NAME).nodes.example.com".
  # On most clouds HOST_IP is private, so give a name.
  publicAddrs: ["$(HOST_IP)"]
  args: []
  pod: {}

mixer:
  replicas: 2
  maxReplicas: 50
  cores: 4
  memory: 8Gi
  drainSeconds: 300
  args: []
  pod: {}

edge:
  replicas: 2
  maxReplicas: 20
  cores: 2
  memory: 4Gi
  # An edge waits for the shows of its RTMP encoders to end.
  drainSeconds: 3600
  # Where viewers reach the feeds, such as a CDN's https://live.example.com. By default, the Service inside the cluster.
  publicURL: ""
  # Where encoders reach the Service's port 1935, such as rtmp://in.example.com/live. By default, likewise.
  rtmpURL: ""
  service: {type: ClusterIP, annotations: {}}
  args: []
  pod: {}

autoscaling:
  # The URL of a Prometheus that has this cell's metrics. With it, KEDA scales the relays, the mixers and the edges.
  # The metrics need the labels namespace and pod, which a PodMonitor gives them.
  prometheus: ""
  # What kiteline_control_fill is held at. Rooms are refused at 1.
  fill: 0.7

# A PodMonitor, for the Prometheus Operator. Other set-ups can use the pods' prometheus.io annotations.
podMonitor: {enabled: false, labels: {}}
