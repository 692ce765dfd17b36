# Viewers keep arriving through outages that no node state and no heartbeat tells of, while an edge is dead. See journal/outages.md.
name: newcomers-unreported
seed: 24
ramp: 3s
duration: 76s
cluster: {control: 1, relay: 1, mixer: 1, store: 2, edge: 3}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1}
    viewers: {total: 600, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 1s, do: kill, node: "edge:2"}
  - {at: 10s, do: slow_disk, node: ["store:0", "store:1"], by: 5800ms, for: 1s}
  - {at: 32s, do: pause, node: ["store:0", "store:1"], for: 5.9s}
  - {at: 54s, do: pause, node: ["store:0", "store:1"], for: 5.2s}
