# Faults that excuse nothing, on every role: wrong clocks, drains and slow disks.
name: harmless
seed: 21
ramp: 5s
duration: 90s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 60, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 1s, do: skew, node: ["control:leader", "mixer:0", "edge:0", "store:0", "relay:0"], by: 1h, for: 6s}
  - {at: 10s, do: skew, node: ["control:0", "control:1", "control:2", "mixer:1", "edge:1"], by: -90s, for: 6s}
  - {at: 20s, do: drain, node: "control:leader", for: 6s}
  - {at: 30s, do: drain, node: "edge:busiest", for: 6s}
  - {at: 40s, do: drain, node: "store:any", for: 6s}
  - {at: 50s, do: slow_disk, node: "control:leader", by: 2s, for: 10s}
  - {at: 64s, do: slow_disk, node: "control:leader", by: 200ms, for: 10s}
  - {at: 78s, do: slow_disk, node: "store:1", by: 300ms, for: 10s}
