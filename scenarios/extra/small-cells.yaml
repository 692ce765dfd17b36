# Two cells as one service, small enough for a laptop. Each edge of cell 1 dies in turn, and then all of cell 0.
name: small-cells
seed: 3
ramp: 3s
duration: 27s
cluster: {cells: 2, control: 1, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: first
    count: 2
    speakers: {2: 1}
    place: {relay: 0}
    viewers: {total: 8, arrive_over: 1s}
  - name: second
    count: 2
    speakers: {3: 1}
    place: {relay: 2}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 8, unmute: 16, racing: 0.2}
    viewers: {total: 16, stay: 20s, arrive_over: 1s}
  - {name: late, count: 2, speakers: {2: 1}, start: 17s}
faults:
  - {at: 2s, do: kill, node: "edge:0@1", for: 2s}
  - {at: 8s, do: kill, node: "edge:1@1", for: 2s}
  - {at: 14s, do: kill, node: "cell:0", for: 7s}
