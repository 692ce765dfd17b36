# Every room is in cell 0, and most viewers are at the edges of three other cells. Each edge of cell 0 in turn lives on
# but serves badly. A viewer who leaves one edge then often comes to another that fetches from the same.
name: cells-sick-upstream
seed: 1905
ramp: 4s
duration: 78s
cluster: {cells: 4, control: 1, relay: 2, mixer: 2, store: 2, edge: 2}
rooms:
  - name: talk
    count: 6
    speakers: {3: 1}
    place: {relay: 0}
    viewers: {total: 480, zipf: 1.1, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: cut, node: "edge:0", from: ["control:0"], for: 6s}
  - {at: 12s, do: cut, node: "edge:1", from: ["control:0"], for: 6s}
  - {at: 22s, do: degrade, node: "edge:0", link: {delay: 400ms}, for: 6s}
  - {at: 32s, do: degrade, node: "edge:1", link: {delay: 400ms}, for: 6s}
  - {at: 42s, do: cut, node: "edge:0", from: ["store:0", "store:1"], for: 6s}
  - {at: 52s, do: cut, node: "edge:1", from: ["store:0", "store:1"], for: 6s}
  - {at: 62s, do: degrade, node: "edge:0", link: {kbps: 3000}, for: 6s}
  - {at: 72s, do: degrade, node: "edge:1", link: {kbps: 3000}, for: 6s}
