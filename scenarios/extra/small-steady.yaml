# steady.yaml, small enough for a laptop, with rooms that come and go.
name: small-steady
seed: 1
ramp: 2s
duration: 15s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 4
    speakers: {2: 1, 4: 2, 9: 1}
    seat_ops: {join: 12, leave: 6, kick: 6, mute: 12, unmute: 36, racing: 0.3}
    viewers: {total: 20, zipf: 1.1, stay: 8s, arrive_over: 2s}
  - name: brief
    count: 2
    start: 1s
    open_over: 2s
    lifetime: 6s
    speakers: {1: 1, 3: 1}
    viewers: {total: 4, arrive_over: 1s}
