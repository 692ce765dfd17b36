# Drawn by `kitelab random --seed 1203`. A guest who could not reach the primary relay took 3 s to join: see journal/odd-scenarios.md.
name: random-1203
seed: 1203
profile: thin
ramp: 5s
duration: 45s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: group-0
    count: 5
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.25
    place: {relay: 1, mixer: 0}
    link: {}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms, clock_ppm: 500}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {loss: 0.01, delay: 40ms, jitter: 10ms}}
  - name: group-1
    count: 4
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.25
    start: 1s
    open_over: 0s
    lifetime: 10s
    place: {relay: 0, mixer: 0}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 400}}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 5
    speakers: {4: 1}
    talking: 0.25
    link: {}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 2s, do: degrade, node: "control:any", link: {loss: 0.05, delay: 20ms}, for: 2s}
  - {at: 13s, do: rewind, node: "mixer:0", for: 0.5s}
  - {at: 23s, do: degrade, node: "mixer:any", link: {kbps: 1000}, for: 2s}
  - {at: 34s, do: cut, node: "relay:1", from: [speakers], one_way: false}
