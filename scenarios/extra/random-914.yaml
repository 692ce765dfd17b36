# Drawn by `kitelab random --seed 914`.
name: random-914
seed: 914
profile: thin
ramp: 3s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 3, store: 2, edge: 1}
rooms:
  - name: group-0
    count: 5
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.05
    lifetime: 10s
    place: {relay: 0, mixer: 0}
    link: {delay: 40ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 15s, for: 2s}, rebind_every: 20s}}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}}
faults:
  - {at: 4s, do: degrade, node: "control:any", link: {loss: 0.05, delay: 20ms}, for: 0.5s}
  - {at: 14s, do: power_loss, node: "relay:any", for: 5s}
  - {at: 26s, do: cut, node: "relay:busiest", one_way: false}
