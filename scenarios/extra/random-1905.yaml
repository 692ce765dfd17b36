# Drawn by `kitelab random --seed 1905`. It has failed: see journal/odd-scenarios.md.
name: random-1905
seed: 1905
profile: thin
ramp: 5s
duration: 45s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
zones: 2
rooms:
  - name: group-0
    count: 3
    speakers: {1: 1, 2: 2}
    talking: 0.05
    lifetime: 30s
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 400}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 2
    speakers: {1: 1, 2: 2}
    talking: 0.05
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0.3}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {delay: 40ms}}
faults:
  - {at: 2s, do: degrade, node: "relay:1", link: {loss: 0.05, delay: 20ms}, for: 5s}
  - {at: 13s, do: kill, node: "relay:zone", for: 2s}
  - {at: 23s, do: cut, node: "relay:any", one_way: false, for: 7s}
  - {at: 34s, do: corrupt, node: "store:any"}
