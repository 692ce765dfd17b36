# Stores, edges and control nodes that are paused, or cut off in one direction, or from one role.
name: frozen
seed: 21
ramp: 5s
duration: 84s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 60, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: pause, node: "store:any", for: 6s}
  - {at: 12s, do: pause, node: "edge:busiest", for: 6s}
  - {at: 22s, do: pause, node: "control:leader", for: 6s}
  - {at: 32s, do: pause, node: "control:0", for: 6s}
  - {at: 42s, do: cut, node: "edge:0", from: ["viewers"], for: 6s}
  - {at: 52s, do: cut, node: "edge:1", from: ["store:0", "store:1", "store:2"], for: 6s}
  - {at: 62s, do: cut, node: "control:leader", one_way: true, for: 6s}
  - {at: 73s, do: cut, node: "store:1", one_way: true, for: 6s}
