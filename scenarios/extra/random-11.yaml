# Drawn by `kitelab random --seed 11`.
name: random-11
seed: 11
profile: thin
ramp: 3s
duration: 45s
cluster: {control: 3, relay: 4, mixer: 2, store: 3, edge: 2}
zones: 2
rooms:
  - name: group-0
    count: 4
    speakers: {1: 1, 2: 2}
    talking: 0.25
    place: {relay: 0, mixer: 1}
    link: {delay: 40ms}
    odd_guests:
      - {rooms: 0.5, link: {delay: 900ms, jitter: 200ms, duplicate: 0.05}}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 1}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 2
    speakers: {1: 1, 2: 2}
    talking: 0.05
    start: 16s
    open_over: 0s
    place: {relay: 3, mixer: 0}
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 400}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 4s, do: cut, node: "relay:any", one_way: true, for: 0.5s}
  - {at: 15s, do: power_loss, node: "mixer:1", for: 0.5s}
  - {at: 27s, do: degrade, node: "mixer:any", link: {loss: 0.05, delay: 20ms}}
