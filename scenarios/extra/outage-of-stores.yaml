# No mixer reaches two stores, and then one does a little sooner than the others.
name: outage-of-stores
seed: 1
profile: standard
ramp: 2s
duration: 14s
cluster: {control: 3, relay: 2, mixer: 3, store: 3, edge: 1}
rooms:
  - name: still
    count: 8
    speakers: {3: 1}
  - name: restless
    count: 12
    speakers: {4: 1}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 8, unmute: 20}
faults:
  - {at: 3s, do: cut, node: ["store:0","store:1"], from: ["mixer:0","mixer:1","mixer:2"], for: 8s}
