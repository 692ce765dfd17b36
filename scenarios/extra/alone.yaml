# One node of each role, so every death is an outage, from which the cell must come back by itself.
name: alone
seed: 21
ramp: 5s
duration: 100s
cluster: {control: 1, relay: 1, mixer: 1, store: 1, edge: 1}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 60, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: kill, node: "mixer:0", for: 6s}
  - {at: 21s, do: kill, node: "relay:0", for: 6s}
  - {at: 40s, do: kill, node: "edge:0", for: 8s}
  - {at: 61s, do: power_loss, node: "store:0", for: 2s}
  - {at: 78s, do: kill, node: "control:0", for: 6s}
