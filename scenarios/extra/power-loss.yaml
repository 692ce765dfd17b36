# Every store loses power at once. Whatever was announced must have been synced.
name: power-loss
seed: 1
ramp: 2s
duration: 16s
cluster: {control: 1, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - {name: talk, count: 8, speakers: {3: 1}}
faults:
  - {at: 3s, do: power_loss, node: ["store:0", "store:1", "store:2"], for: 2s}
