# Five stores in three zones: one drains, one is cut off, one dies for good and its
# packs are copied again, and a mixer loses its way to all of them.
name: stores
seed: 12
ramp: 5s
duration: 95s
cluster: {control: 3, relay: 2, mixer: 2, store: 5, edge: 2}
zones: 3
rooms:
  - name: talk
    count: 30
    speakers: {2: 1, 4: 1}
    seat_ops: {mute: 2, unmute: 8}
    viewers: {total: 100, zipf: 1.1}
faults:
  - {at: 2s, do: drain, node: "store:0", for: 6s}
  - {at: 12s, do: pause, node: "store:1", for: 5s}
  - {at: 20s, do: cut, node: "store:2", one_way: true, for: 5s}
  - {at: 28s, do: cut, node: "store:3", from: ["mixer:0", "edge:0"], for: 5s}
  - {at: 36s, do: cut, node: "store:3", from: ["store:0", "store:1", "store:2", "store:4"], for: 4s}
  - {at: 43s, do: cut, node: "mixer:busiest", from: ["store:0", "store:1", "store:2", "store:3", "store:4"], for: 6s}
  - {at: 55s, do: kill, node: "store:4"}
