# Half an hour of rooms that come and go. Nothing may grow: memory, goroutines, open files, or etcd's size.
name: soak
seed: 12
profile: thin
ramp: 30s
duration: 30m
flat: true
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 300
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 1}
    lifetime: 60s
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 1, leave: 0.5, kick: 0.5, mute: 1, unmute: 4, racing: 0.2}
    viewers: {total: 600, zipf: 1.1, stay: 30s}
