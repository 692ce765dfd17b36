# A whole cell on one Linux host: docker compose -f deploy/compose.yaml up --build
#
# The nodes share the host's network, since a relay must advertise an address that
# browsers can reach. To let other machines in, set HOST to that address before the first
# start. The control nodes' volumes remember it, and the cell starts at no other.
# For the relays, set the host's net.core.rmem_max and net.core.wmem_max to 16777216.
#
#   docker compose -f deploy/compose.yaml exec control-0 kiteline token operator

name: kiteline

x-node: &node
  image: kiteline
  network_mode: host
  restart: unless-stopped
  depends_on: {secret: {condition: service_completed_successfully}}
  environment:
    KITELINE_LISTEN: ${HOST:-127.0.0.1}
    KITELINE_JOIN: ${HOST:-127.0.0.1}:7000,${HOST:-127.0.0.1}:7100,${HOST:-127.0.0.1}:7200

# A relay takes nice -10 by itself and a mixer -5, so that they go first on shared cores. This limit permits that.
x-urgent: &urgent
  <<: *node
  ulimits: {nice: 30}

services:
  secret:
    image: kiteline
    build: {context: .., dockerfile: deploy/Dockerfile}
    command: secret /secret/cell
    volumes: ["secret:/secret"]

  control-0: {<<: *node, command: control --name control-0 --port 7000, volumes: ["secret:/secret:ro", "control-0:/data"]}
  control-1: {<<: *node, command: control --name control-1 --port 7100, volumes: ["secret:/secret:ro", "control-1:/data"]}
  control-2: {<<: *node, command: control --name control-2 --port 7200, volumes: ["secret:/secret:ro", "control-2:/data"]}
  relay-0: {<<: *urgent, command: relay --name relay-0 --port 7300, volumes: ["secret:/secret:ro", "relay-0:/data"]}
  relay-1: {<<: *urgent, command: relay --name relay-1 --port 7400, volumes: ["secret:/secret:ro", "relay-1:/data"]}
  mixer-0: {<<: *urgent, command: mixer --name mixer-0 --port 7500, volumes: ["secret:/secret:ro", "mixer-0:/data"]}
  mixer-1: {<<: *urgent, command: mixer --name mixer-1 --port 7600, volumes: ["secret:/secret:ro", "mixer-1:/data"]}
  store-0: {<<: *node, command: store --name store-0 --port 7700, volumes: ["secret:/secret:ro", "store-0:/data"]}
  store-1: {<<: *node, command: store --name store-1 --port 7800, volumes: ["secret:/secret:ro", "store-1:/data"]}
  store-2: {<<: *node, command: store --name store-2 --port 7900, volumes: ["secret:/secret:ro", "store-2:/data"]}
  edge-0: {<<: *node, command: edge --name edge-0 --port 8000, volumes: ["secret:/secret:ro", "edge-0:/data"]}
  edge-1: {<<: *node, command: edge --name edge-1 --port 8100, volumes: ["secret:/secret:ro", "edge-1:/data"]}

# A cell starts from those of its control nodes and stores. A relay's holds what an outage has kept from being saved.
volumes:
  secret:
  control-0:
  control-1:
  control-2:
  relay-0:
  relay-1:
  mixer-0:
  mixer-1:
  store-0:
  store-1:
  store-2:
  edge-0:
  edge-1:
