# Cuts between two nodes, or two roles, that everyone else can still reach.
name: splits
seed: 21
ramp: 5s
duration: 94s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 60, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: cut, node: "mixer:busiest", from: ["store:0", "store:1"], for: 9s}
  - {at: 14s, do: cut, node: "relay:0", from: ["relay:1", "relay:2"], for: 9s}
  - {at: 26s, do: cut, node: "relay:busiest", from: ["control:0", "control:1", "control:2"], for: 9s}
  - {at: 38s, do: cut, node: "control:leader", from: ["speakers"], for: 9s}
  - {at: 50s, do: cut, node: "edge:0", from: ["control:0", "control:1", "control:2"], for: 9s}
  - {at: 62s, do: cut, node: "relay:busiest", from: ["speakers"], one_way: true, for: 9s}
  - {at: 73s, do: cut, node: "control:0", from: ["control:1"], for: 9s}
  - {at: 84s, do: cut, node: "relay:1", from: ["mixer:0", "mixer:1", "mixer:2"], for: 9s}
