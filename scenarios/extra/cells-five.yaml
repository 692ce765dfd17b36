# Five cells as one service, with no fault. Every client may use any cell's nodes.
name: cells-five
seed: 1905
profile: thin
ramp: 10s
duration: 30s
cluster: {cells: 5, control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: talk
    count: 150
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 2}
    seat_ops: {join: 0.5, leave: 0.3, kick: 0.2, mute: 1, unmute: 2, racing: 0.1}
    viewers: {total: 500, zipf: 1.1, stay: 20s}
