# Drawn by `kitelab random --seed 1206`.
name: random-1206
seed: 1206
profile: thin
ramp: 5s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 2, store: 3, edge: 2}
zones: 3
rooms:
  - name: group-0
    count: 2
    speakers: {1: 1, 2: 2}
    talking: 0.05
    lifetime: 30s
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0.3}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 5
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.25
    lifetime: 30s
    link: {delay: 40ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 15s, for: 2s}, rebind_every: 20s}}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}}
  - name: group-2
    count: 3
    speakers: {1: 1, 2: 2}
    talking: 0.25
    link: {delay: 40ms}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {delay: 40ms}}
faults:
  - {at: 2s, do: pause, node: "mixer:busiest", for: 5s}
  - {at: 11s, do: kill, node: "mixer:any", for: 5s}
  - {at: 23s, do: cut, node: "mixer:busiest", one_way: true, for: 7s}
  - {at: 34s, do: pause, node: "store:busiest", for: 7s}
