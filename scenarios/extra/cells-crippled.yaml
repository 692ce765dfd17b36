# Cell 1 loses its control, then its stores, then its relays, while its other nodes go on answering clients of cell 0.
name: cells-crippled
seed: 1904
ramp: 6s
duration: 110s
cluster: {cells: 2, control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: talk
    count: 20
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 16, racing: 0.2}
    viewers: {total: 200, zipf: 1.1, stay: 20s, arrive_over: 2s}
  - name: brief # These keep opening, through every fault.
    count: 10
    speakers: {2: 1}
    lifetime: 10s
    viewers: {total: 10, arrive_over: 1s}
faults:
  - {at: 3s, do: kill, node: ["control:0@1", "control:1@1"], for: 12s}
  - {at: 38s, do: kill, node: ["store:0@1", "store:1@1"], for: 12s}
  - {at: 73s, do: kill, node: ["relay:0@1", "relay:1@1"], for: 12s}
