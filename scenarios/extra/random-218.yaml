# Drawn by `kitelab random --seed 218`. It once mixed resent sound 3.7 s late: see journal/odd-scenarios.md.
name: random-218
seed: 218
profile: thin
ramp: 0s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 3, store: 3, edge: 3}
zones: 2
rooms:
  - name: group-0
    count: 3
    speakers: {4: 1}
    talking: 0.25
    place: {relay: 0, mixer: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0.3}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {loss: 0.01, delay: 40ms, jitter: 10ms}}
  - name: group-1
    count: 3
    speakers: {4: 1}
    talking: 0.25
    start: 5s
    open_over: 0s
    place: {relay: 0, mixer: 2}
    link: {}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 15s, for: 2s}, rebind_every: 20s}}
    viewers: {total: 5, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
faults:
  - {at: 4s, do: pause, node: "mixer:2", for: 2s}
  - {at: 15s, do: drain, node: "mixer:0", for: 5s}
  - {at: 24s, do: pause, node: "relay:busiest", for: 5s}
  - {at: 33s, do: degrade, node: "store:2", link: {loss: 0.05, delay: 20ms}}
