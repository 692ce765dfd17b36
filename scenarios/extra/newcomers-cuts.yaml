# Viewers keep arriving while the mixer is cut off from the store, for which control marks no node down. See journal/outages.md.
name: newcomers-cuts
seed: 21
ramp: 3s
duration: 134s
cluster: {control: 1, relay: 1, mixer: 1, store: 1, edge: 1}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1}
    viewers: {total: 600, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: cut, node: "store:0", from: ["mixer:0"], for: 4s}
  - {at: 24s, do: cut, node: "store:0", from: ["mixer:0"], for: 5s}
  - {at: 46s, do: cut, node: "store:0", from: ["mixer:0"], for: 5.5s}
  - {at: 68s, do: cut, node: "store:0", from: ["mixer:0"], for: 6s}
  - {at: 90s, do: cut, node: "store:0", from: ["mixer:0"], for: 7s}
  - {at: 112s, do: cut, node: "store:0", from: ["mixer:0"], for: 8s}
