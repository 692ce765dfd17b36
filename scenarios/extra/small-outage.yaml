# outage.yaml, small enough for a laptop. Seats change throughout, and a mixer is drained while it holds a backlog.
name: small-outage
seed: 12
ramp: 4s
duration: 42s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: talk
    count: 6
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 16, racing: 0.2}
    viewers: {total: 24, zipf: 1.1, stay: 15s, arrive_over: 2s}
faults:
  - {at: 2s, do: kill, node: ["control:0", "control:1"], for: 9s}
  - {at: 17s, do: kill, node: ["store:0", "store:1"], for: 12s}
  - {at: 22s, do: drain, node: "mixer:busiest"}
