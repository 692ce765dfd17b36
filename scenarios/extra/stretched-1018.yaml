# Drawn by `kitelab random --seed 1018`, with its longer faults made 14 s. Its probe once gave up too soon: see journal/odd-scenarios.md.
name: stretched-1018
seed: 1018
profile: thin
ramp: 0s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 1, store: 3, edge: 1}
rooms:
  - name: group-0
    count: 4
    speakers: {1: 1, 2: 2}
    talking: 0.8
    link: {delay: 40ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 15s, for: 2s}, rebind_every: 20s}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}}
  - name: group-1
    count: 5
    speakers: {4: 1}
    talking: 0.05
    start: 17s
    open_over: 0s
    lifetime: 10s
    place: {relay: 0, mixer: 0}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0.3}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {delay: 40ms}}
  - name: group-2
    count: 3
    speakers: {4: 1}
    talking: 0.05
    lifetime: 10s
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}}
faults:
  - {at: 3s, do: wipe, node: "control:leader", for: 14s}
  - {at: 12s, do: cut, node: "control:leader", from: [speakers], one_way: false, for: 2s}
  - {at: 21s, do: power_loss, node: "edge:any", for: 14s}
  - {at: 30s, do: cut, node: "store:0", one_way: false}
