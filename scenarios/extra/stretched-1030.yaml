# Drawn by `kitelab random --seed 1030`, with its longer faults made 14 s. It once failed: see journal/odd-scenarios.md.
name: stretched-1030
seed: 1030
profile: standard
ramp: 3s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 1, store: 3, edge: 2}
zones: 3
rooms:
  - name: group-0
    count: 3
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.25
    lifetime: 30s
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 2
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.25
    lifetime: 30s
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {delay: 900ms, jitter: 200ms, duplicate: 0.05}}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {delay: 40ms}}
  - name: group-2
    count: 5
    speakers: {3: 2, 9: 1}
    talking: 0.25
    start: 1s
    open_over: 0s
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 400}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
faults:
  - {at: 2s, do: cut, node: "control:busiest", from: [speakers], one_way: false, for: 14s}
  - {at: 11s, do: kill, node: "edge:any", for: 14s}
  - {at: 22s, do: skew, node: "relay:0", by: -30s, for: 14s}
  - {at: 32s, do: pause, node: "store:zone"}
