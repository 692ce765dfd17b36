# Rooms open at once and keep opening while nodes die, return at once, and die again.
name: hasty
seed: 24
ramp: 0s
duration: 80s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: brief
    count: 14
    lifetime: 12s
    speakers: {2: 1, 4: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 40, stay: 10s, arrive_over: 1s}
faults:
  - {at: 6s, do: kill, node: "mixer:0", for: 100ms}
  - {at: 16s, do: kill, node: "relay:0", for: 100ms}
  - {at: 26s, do: pause, node: "mixer:1", for: 600ms}
  - {at: 30s, do: pause, node: "relay:1", for: 700ms}
  - {at: 39s, do: rewind, node: "control:leader", for: 100ms}
  - {at: 48s, do: kill, node: "relay:1", for: 2s}
  - {at: 54s, do: kill, node: "relay:0"}
  - {at: 63s, do: kill, node: "mixer:0", for: 2s}
  - {at: 69s, do: kill, node: "mixer:1"}
