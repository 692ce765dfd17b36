# Drawn by `kitelab random --seed 1113`.
name: random-1113
seed: 1113
profile: thin
ramp: 3s
duration: 45s
cluster: {control: 3, relay: 2, mixer: 3, store: 3, edge: 2}
zones: 2
rooms:
  - name: group-0
    count: 2
    speakers: {3: 2, 9: 1}
    talking: 0.05
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 4
    speakers: {3: 2, 9: 1}
    talking: 0.25
    start: 10s
    open_over: 5s
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, delay: 40ms, jitter: 20ms}}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 2
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.8
    start: 10s
    open_over: 5s
    lifetime: 30s
    link: {delay: 40ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, delay: 40ms, jitter: 20ms}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}}
faults:
  - {at: 3s, do: corrupt, node: "store:busiest"}
  - {at: 14s, do: degrade, node: "store:busiest", link: {delay: 30ms, jitter: 10ms}, for: 7s}
  - {at: 26s, do: degrade, node: "edge:0", link: {kbps: 1000}}
