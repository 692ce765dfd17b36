# A mixer is cut off from control with commits in flight, and is replaced. Slow disks hold up its successor's first
# commits until the cut has healed. Only the epoch fence keeps the two from announcing different bytes under one number.
name: late-commits
seed: 1
ramp: 3s
duration: 18s
cluster: {control: 1, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - {name: talk, count: 32, speakers: {2: 1}, place: {mixer: 0}}
faults:
  - {at: 2s, do: cut, node: "mixer:0", from: ["control:0"], for: 900ms}
  - {at: 2350ms, do: slow_disk, node: ["store:0", "store:1", "store:2"], by: 1500ms, for: 3s}
  - {at: 11s, do: cut, node: "mixer:busiest", from: ["control:0"], for: 900ms}
  - {at: 11350ms, do: slow_disk, node: ["store:0", "store:1", "store:2"], by: 1500ms, for: 3s}
