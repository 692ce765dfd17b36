# Every kind of outage of control or the stores, most of them for the full 20 s, while rooms end and open.
name: outages
seed: 5
profile: standard
ramp: 5s
duration: 150s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 40
    speakers: {2: 1, 4: 2, 6: 3, 9: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 20ms}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 2, unmute: 6, racing: 0.2}
    viewers: {total: 300, zipf: 1.1, stay: 15s}
  - name: brief
    count: 20
    speakers: {3: 1}
    lifetime: 25s
    viewers: {total: 40, zipf: 1.1, stay: 15s}
faults:
  - {at: 3s, do: cut, node: ["store:0", "store:1", "store:2"], for: 20s}
  - {at: 35s, do: kill, node: ["control:0", "control:1", "control:2", "store:1", "store:2"], for: 20s}
  - {at: 67s, do: pause, node: ["control:1", "control:2"], for: 12s}
  - {at: 91s, do: slow_disk, node: ["store:0", "store:1"], by: 4s, for: 14s}
  - {at: 117s, do: cut, node: ["control:0", "control:1", "control:2"], for: 20s}
