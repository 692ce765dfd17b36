# Speakers lose the relays, and later the whole cell, each time for longer than the seat timeout. No seat may be freed.
name: out-of-reach
seed: 5
ramp: 3s
duration: 215s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: talk
    count: 4
    speakers: {1: 1, 4: 2}
faults:
  - {at: 2s, do: cut, node: ["relay:0", "relay:1"], from: ["speakers"], for: 80s}
  - {at: 110s, do: cut, node: ["relay:0", "relay:1", "control:0", "control:1", "control:2"], from: ["speakers"], for: 80s}
