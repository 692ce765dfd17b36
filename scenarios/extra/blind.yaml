# Control cannot hear two stores that the mixers still reach, and then a mixer dies.
name: blind
seed: 1
profile: standard
ramp: 5s
duration: 30s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - {name: talk, count: 4, speakers: {3: 1}}
faults:
  - {at: 3s, do: cut, node: ["store:0", "store:1"], from: ["control:0", "control:1", "control:2"], for: 20s}
  - {at: 12s, do: kill, node: "mixer:busiest", for: 15s}
