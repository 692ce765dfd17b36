# Drawn by `kitelab random --seed 10`.
name: random-10
seed: 10
profile: thin
ramp: 3s
duration: 45s
cluster: {control: 5, relay: 4, mixer: 3, store: 2, edge: 2}
rooms:
  - name: group-0
    count: 5
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.8
    place: {relay: 2, mixer: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 3
    speakers: {1: 1, 2: 2}
    talking: 0.25
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, delay: 40ms, jitter: 20ms}}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}}
  - name: group-2
    count: 5
    speakers: {3: 2, 9: 1}
    talking: 0.8
    lifetime: 10s
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms, clock_ppm: 500}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 2s, do: wipe, node: "relay:2", for: 2s}
  - {at: 14s, do: cut, node: "edge:0", one_way: true, for: 5s}
  - {at: 25s, do: pause, node: "edge:any", for: 0.5s}
  - {at: 35s, do: wipe, node: "mixer:any", for: 5s}
