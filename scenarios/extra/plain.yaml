# A few rooms and no faults. `make mutants` plants in it the bugs that damage media.
name: plain
seed: 1
ramp: 2s
duration: 15s
cluster: {control: 1, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - {name: talk, count: 3, speakers: {3: 1}, talking: 0.8, viewers: {total: 3, arrive_over: 2s}}
