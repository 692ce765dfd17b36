# The control nodes are parted for just longer than one of TCP's pauses.
name: outage-of-ledger
seed: 1
profile: standard
ramp: 2s
duration: 34s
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
  - {at: 3s, do: cut, node: ["control:0","control:1","control:2"], for: 14s}
