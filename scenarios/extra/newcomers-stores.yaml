# Viewers keep arriving through outages of the store that end just short of a rejoin. See journal/outages.md.
name: newcomers-stores
seed: 21
ramp: 3s
duration: 68s
cluster: {control: 1, relay: 1, mixer: 1, store: 1, edge: 1}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1}
    viewers: {total: 600, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: pause, node: "store:0", for: 5.8s}
  - {at: 24s, do: pause, node: "store:0", for: 5.9s}
  - {at: 46s, do: pause, node: "store:0", for: 6s}
