# Drawn by `kitelab random --seed 1543`.
name: random-1543
seed: 1543
profile: standard
ramp: 3s
duration: 45s
cluster: {control: 3, relay: 4, mixer: 3, store: 1, edge: 2}
rooms:
  - name: group-0
    count: 2
    speakers: {1: 1, 2: 2}
    talking: 0.05
    lifetime: 10s
    place: {relay: 3, mixer: 0}
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    odd_guests:
      - {rooms: 0.5, link: {delay: 900ms, jitter: 200ms, duplicate: 0.05}}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 1}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 2
    speakers: {4: 1}
    talking: 0.25
    lifetime: 30s
    place: {relay: 1, mixer: 2}
    link: {delay: 40ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 400}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 5
    speakers: {1: 1, 2: 2}
    talking: 0.25
    link: {}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 3s, do: drain, node: "mixer:any", for: 2s}
  - {at: 14s, do: wipe, node: "edge:0", for: 7s}
  - {at: 23s, do: rewind, node: "relay:any", for: 0.5s}
  - {at: 33s, do: power_loss, node: "mixer:busiest", for: 7s}
