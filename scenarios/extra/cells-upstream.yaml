# The edges of cell 0 fail in turn. Cell 1's edges fetch through one of them, and their viewers are excused nothing.
# An edge keeps the upstream that works, so each fault after the first hits the one that both of them use.
name: cells-upstream
seed: 1902
ramp: 6s
duration: 100s
cluster: {cells: 2, control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: talk
    count: 20
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 16, racing: 0.2}
    viewers: {total: 400, zipf: 1.1, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: kill, node: "edge:0", for: 4s}
  - {at: 12s, do: kill, node: "edge:1", for: 4s}
  - {at: 22s, do: pause, node: "edge:0", for: 4s}
  - {at: 32s, do: drain, node: "edge:1", for: 6s}
  - {at: 42s, do: cut, node: "edge:0", from: ["cell:1"], for: 4s}
  - {at: 52s, do: cut, node: "edge:1", from: ["cell:1"], one_way: true, for: 4s}
  - {at: 62s, do: cut, node: "edge:0", from: ["control:0", "control:1", "control:2"], for: 4s}
  - {at: 72s, do: cut, node: "edge:1", from: ["store:0", "store:1", "store:2"], for: 4s}
  - {at: 82s, do: degrade, node: "edge:0", link: {loss: 0.1, delay: 300ms}, for: 5s}
  - {at: 92s, do: degrade, node: "edge:1", link: {kbps: 2000}, for: 5s}
