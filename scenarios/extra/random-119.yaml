# Drawn by `kitelab random --seed 119`. It failed now and then, by a packet that the last part before an outage cuts in two: see journal/odd-scenarios.md.
name: random-119
seed: 119
profile: standard
ramp: 0s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 3, store: 1, edge: 3}
zones: 2
rooms:
  - name: group-0
    count: 5
    speakers: {3: 2, 9: 1}
    talking: 0.8
    lifetime: 10s
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 15s, for: 2s}, rebind_every: 20s}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 4
    speakers: {4: 1}
    talking: 0.25
    link: {delay: 40ms}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 5
    speakers: {1: 1, 2: 2}
    talking: 0.05
    start: 0s
    open_over: 5s
    link: {}
    odd_guests:
      - {rooms: 0.5, link: {delay: 900ms, jitter: 200ms, duplicate: 0.05}}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 3s, do: degrade, node: "mixer:busiest", link: {loss: 0.05, delay: 20ms}, for: 2s}
  - {at: 12s, do: kill, node: "store:any", for: 7s}
  - {at: 21s, do: cut, node: "mixer:busiest", from: [speakers], one_way: false, for: 7s}
  - {at: 30s, do: drain, node: "relay:0", for: 7s}
