# Drawn by `kitelab random --seed 1862`. It once failed: see journal/corrections-to-the-lab.md.
name: random-1862
seed: 1862
profile: thin
ramp: 0s
duration: 45s
cluster: {control: 1, relay: 2, mixer: 2, store: 4, edge: 1}
zones: 2
rooms:
  - name: group-0
    count: 3
    speakers: {3: 2, 9: 1}
    talking: 0.05
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 3
    speakers: {1: 1, 2: 2}
    talking: 0.05
    start: 17s
    open_over: 5s
    lifetime: 30s
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 1}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 4
    speakers: {4: 1}
    talking: 0.25
    start: 13s
    open_over: 0s
    link: {}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, delay: 40ms, jitter: 20ms}}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 3s, do: wipe, node: "mixer:0", for: 5s}
  - {at: 15s, do: pause, node: "control:leader", for: 7s}
  - {at: 26s, do: cut, node: "relay:busiest", one_way: false, for: 7s}
  - {at: 35s, do: kill, node: "edge:any"}
