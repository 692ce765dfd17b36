# Drawn by `kitelab random --seed 7`.
# It fails, because a cell of two stores stops while either is down: see journal/two-stores.md.
name: random-7
seed: 7
profile: thin
ramp: 0s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 2, store: 2, edge: 2}
rooms:
  - name: group-0
    count: 3
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.05
    lifetime: 30s
    link: {}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 5
    speakers: {4: 1}
    talking: 0.8
    link: {}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 4s, do: degrade, node: "mixer:busiest", link: {loss: 0.05, delay: 20ms}, for: 5s}
  - {at: 14s, do: cut, node: "mixer:busiest", one_way: false, for: 2s}
  - {at: 26s, do: cut, node: "edge:0", one_way: false, for: 0.5s}
  - {at: 36s, do: pause, node: "store:any"}
