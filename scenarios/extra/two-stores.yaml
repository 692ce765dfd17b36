# One of two stores is only very slow to reach, which to every other node looks like a pause. Then the other loses its
# disk, as the mixer dies. `saved` must hold. The feeds hold, as in any outage: see journal/two-stores.md.
name: two-stores
seed: 15
profile: thin
ramp: 2s
duration: 30s
cluster: {control: 3, relay: 2, mixer: 1, store: 2, edge: 2}
rooms:
  - {name: talk, count: 4, speakers: {3: 1}}
faults:
  - {at: 5s, do: degrade, node: "store:0", link: {delay: 10s}, for: 9s}
  - {at: 13s, do: wipe, node: "store:1", for: 2s}
  - {at: 13s, do: kill, node: "mixer:0", for: 2s}
