# Most viewers are at an edge that does not own their room. A fault of an owner excuses only its own viewers.
name: owners
seed: 31
profile: thin
ramp: 3s
duration: 40s
cluster: {control: 1, relay: 1, mixer: 1, store: 3, edge: 5}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1}
    viewers: {total: 150, zipf: 0.5, stay: 15s, arrive_over: 2s}
faults:
  - {at: 2s, do: kill, node: "edge:0", for: 4s}
  - {at: 10s, do: pause, node: "edge:1", for: 4s}
  - {at: 17s, do: cut, node: "edge:2", from: ["control:0"], for: 4s}
  - {at: 24s, do: cut, node: "edge:3", from: ["store:0", "store:1", "store:2"], for: 4s}
  - {at: 31s, do: degrade, node: "edge:4", link: {loss: 0.1, delay: 100ms}, for: 5s}
