# Speakers go off air while the only store is dead, so the parts in hand are refused. It is short, so that their loss shows.
name: outage-with-exits
seed: 1
profile: standard
ramp: 2s
duration: 14s
cluster: {control: 3, relay: 1, mixer: 3, store: 1, edge: 1}
rooms:
  - name: still
    count: 8
    speakers: {3: 1}
  - name: restless
    count: 12
    speakers: {4: 1}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 8, unmute: 20}
faults:
  - {at: 3s, do: kill, node: "store:any", for: 7s}
