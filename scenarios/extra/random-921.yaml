# Drawn by `kitelab random --seed 921`.
name: random-921
seed: 921
profile: thin
ramp: 0s
duration: 45s
cluster: {control: 3, relay: 1, mixer: 3, store: 3, edge: 3}
zones: 2
rooms:
  - name: group-0
    count: 4
    speakers: {4: 1}
    talking: 0.25
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, delay: 40ms, jitter: 20ms}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 1}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-1
    count: 3
    speakers: {3: 2, 9: 1}
    talking: 0.25
    start: 5s
    open_over: 5s
    link: {delay: 40ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 15s, for: 2s}, rebind_every: 20s}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
  - name: group-2
    count: 3
    speakers: {1: 1, 2: 2}
    talking: 0.25
    start: 17s
    open_over: 0s
    lifetime: 10s
    place: {relay: 0, mixer: 2}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 8, leave: 4, kick: 4, mute: 4, unmute: 20, racing: 0}
    viewers: {total: 5, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}}
faults:
  - {at: 4s, do: rewind, node: "mixer:busiest", for: 5s}
  - {at: 15s, do: degrade, node: "store:any", link: {delay: 30ms, jitter: 10ms}, for: 0.5s}
  - {at: 26s, do: kill, node: "relay:busiest", for: 0.5s}
  - {at: 36s, do: cut, node: "edge:any", from: ["mixer:any"], one_way: false}
