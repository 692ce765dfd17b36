# Drawn by `kitelab random --seed 295`. It once failed: see journal/odd-scenarios.md.
name: random-295
seed: 295
profile: standard
ramp: 3s
duration: 45s
cluster: {control: 3, relay: 3, mixer: 1, store: 4, edge: 1}
zones: 2
rooms:
  - name: group-0
    count: 4
    speakers: {3: 2, 9: 1}
    talking: 0.05
    lifetime: 30s
    link: {delay: 40ms}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 4
    speakers: {1: 1, 2: 2}
    talking: 0.25
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 3
    speakers: {3: 2, 9: 1}
    talking: 0.25
    start: 3s
    open_over: 5s
    lifetime: 10s
    place: {relay: 2, mixer: 0}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {delay: 900ms, jitter: 200ms, duplicate: 0.05}}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
faults:
  - {at: 3s, do: corrupt, node: "store:busiest"}
  - {at: 12s, do: wipe, node: "edge:busiest", for: 7s}
  - {at: 23s, do: cut, node: "edge:busiest", one_way: true, for: 0.5s}
  - {at: 34s, do: degrade, node: "relay:any", link: {delay: 30ms, jitter: 10ms}, for: 5s}
