# Short rooms, whose heads move to the catalog while the stores that hold it, and the ledger, are failing.
name: catalog
seed: 16
profile: thin
ramp: 2s
duration: 150s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - {name: brief, count: 30, speakers: {2: 1}, lifetime: 10s}
faults:
  - {at: 56s, do: pause, node: "store:0", for: 6s}   # the one that moves them
  - {at: 65s, do: wipe, node: "store:0", for: 3s}
  - {at: 90s, do: rewind, node: "store:1", for: 3s}
  - {at: 97s, do: kill, node: "control:leader", for: 5s}
  - {at: 115s, do: corrupt, node: "store:2"}
  - {at: 128s, do: power_loss, node: ["store:0", "store:1", "store:2"], for: 3s}
