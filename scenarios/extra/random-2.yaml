# Drawn by `kitelab random --seed 2`.
name: random-2
seed: 2
profile: standard
ramp: 5s
duration: 45s
cluster: {control: 3, relay: 2, mixer: 1, store: 4, edge: 1}
rooms:
  - name: group-0
    count: 4
    speakers: {3: 2, 9: 1}
    talking: 0.25
    lifetime: 10s
    link: {delay: 40ms}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {loss: 0.01, delay: 40ms, jitter: 10ms}}
  - name: group-1
    count: 4
    speakers: {1: 1, 2: 2}
    talking: 0.8
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 400}}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}}
faults:
  - {at: 4s, do: degrade, node: "control:0", link: {delay: 30ms, jitter: 10ms}, for: 7s}
  - {at: 15s, do: drain, node: "store:any", for: 7s}
  - {at: 25s, do: cut, node: "relay:any", one_way: true}
