# Drawn by `kitelab random --seed 228`. A leader on a narrow link once kept new viewers waiting: see journal/odd-scenarios.md.
name: random-228
seed: 228
profile: thin
ramp: 3s
duration: 45s
cluster: {control: 3, relay: 3, mixer: 2, store: 4, edge: 2}
zones: 3
rooms:
  - name: group-0
    count: 5
    speakers: {3: 2, 9: 1}
    talking: 0.8
    place: {relay: 1, mixer: 0}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 3s, do: cut, node: "edge:any", one_way: false, for: 0.5s}
  - {at: 12s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 5s}
  - {at: 23s, do: kill, node: ["store:2", "mixer:any"], for: 0.5s}
  - {at: 33s, do: rewind, node: "edge:0"}
