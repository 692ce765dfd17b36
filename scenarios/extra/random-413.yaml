# Drawn by `kitelab random --seed 413`. It drains the last of a role: see journal/odd-scenarios.md.
name: random-413
seed: 413
profile: standard
ramp: 5s
duration: 45s
cluster: {control: 3, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - name: group-0
    count: 5
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.8
    lifetime: 30s
    link: {}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 2
    speakers: {3: 2, 9: 1}
    talking: 0.25
    lifetime: 10s
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 3
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.25
    start: 19s
    open_over: 0s
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
faults:
  - {at: 4s, do: cut, node: "edge:any", one_way: false, for: 7s}
  - {at: 16s, do: drain, node: "mixer:0", for: 5s}
  - {at: 28s, do: corrupt, node: "store:0"}
