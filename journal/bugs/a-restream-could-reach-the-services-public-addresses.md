# A restream could reach the service's public addresses

**Found by** reading, in an independent test of the edges.

**How it showed.** It was not run. A destination at a node's `--public-url` or `--rtmp-url` would not have been a `forbidden_address`.

**Cause.** The guard knew only the nodes' mesh addresses.

**Fix.** It also takes the hosts of every URL in their records and in the directory, and those of the relays' probes.

**Cost.** A destination that shares an address with the service's CDN is refused.

**Test.** `TestTheServicesOwnHostsIncludeItsPublicOnes` in internal/edge.

**Role.** Edge.
