# Viewers keep arriving through outages that are just too short to be skipped. See journal/outages.md.
name: newcomers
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
  - {at: 2s, do: kill, node: "control:0", for: 6s}
  - {at: 24s, do: kill, node: "mixer:0", for: 6s}
  - {at: 46s, do: pause, node: "store:0", for: 6.5s}
