# Drawn by `kitelab random --seed 414`. It drains the last of a role: see journal/odd-scenarios.md.
name: random-414
seed: 414
profile: thin
ramp: 0s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 2, store: 3, edge: 2}
zones: 2
rooms:
  - name: group-0
    count: 3
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.25
    lifetime: 10s
    link: {delay: 40ms}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 3
    speakers: {4: 1}
    talking: 0.25
    link: {}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 1}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 4
    speakers: {1: 1, 2: 2}
    talking: 0.25
    lifetime: 30s
    place: {relay: 0, mixer: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 4s, do: drain, node: "relay:0", for: 0.5s}
  - {at: 15s, do: wipe, node: "control:leader", for: 2s}
  - {at: 26s, do: degrade, node: "store:busiest", link: {loss: 0.05, delay: 20ms}, for: 5s}
  - {at: 36s, do: wipe, node: "edge:busiest", for: 2s}
