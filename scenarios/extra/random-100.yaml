# Drawn by `kitelab random --seed 100`. An unmute once took 2.1 s in it: see journal/keyframe-requests.md.
name: random-100
seed: 100
profile: standard
ramp: 3s
duration: 45s
cluster: {control: 3, relay: 2, mixer: 3, store: 3, edge: 3}
rooms:
  - name: group-0
    count: 5
    speakers: {3: 2, 9: 1}
    talking: 0.05
    lifetime: 10s
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 15s, for: 2s}, rebind_every: 20s}}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
faults:
  - {at: 2s, do: pause, node: "relay:any", for: 5s}
  - {at: 14s, do: rewind, node: "control:busiest", for: 5s}
  - {at: 24s, do: degrade, node: "mixer:1", link: {delay: 30ms, jitter: 10ms}, for: 7s}
  - {at: 34s, do: slow_disk, node: "control:leader", by: 2s, for: 0.5s}
