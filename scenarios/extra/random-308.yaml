# Drawn by `kitelab random --seed 308`. It once failed: see journal/odd-scenarios.md.
name: random-308
seed: 308
profile: standard
ramp: 0s
duration: 45s
cluster: {control: 3, relay: 2, mixer: 3, store: 3, edge: 1}
rooms:
  - name: group-0
    count: 3
    speakers: {4: 1}
    talking: 0.25
    lifetime: 10s
    link: {delay: 40ms}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}}
  - name: group-1
    count: 4
    speakers: {1: 1, 2: 2}
    talking: 0.25
    start: 11s
    open_over: 5s
    lifetime: 30s
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms, clock_ppm: 500}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {loss: 0.01, delay: 40ms, jitter: 10ms}}
faults:
  - {at: 2s, do: drain, node: "edge:any", for: 2s}
  - {at: 13s, do: corrupt, node: "store:0"}
  - {at: 25s, do: wipe, node: "edge:0", for: 7s}
  - {at: 36s, do: cut, node: "relay:any", from: ["control:any"], one_way: false}
