# A store takes packs that it can't pass on, and then loses its disk. Whatever was announced must have had a second copy.
name: lost-disk
seed: 1
ramp: 2s
duration: 12s
cluster: {control: 1, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - {name: talk, count: 12, speakers: {2: 1}}
faults:
  - {at: 3s, do: cut, node: "store:0", from: ["store:1", "store:2"], for: 2s}
  - {at: 4500ms, do: wipe, node: "store:0", for: 3s}
