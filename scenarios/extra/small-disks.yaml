# disks.yaml, small enough for a laptop.
name: small-disks
seed: 5
ramp: 5s
duration: 68s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 5
    speakers: {2: 1, 4: 1}
    lifetime: 40s
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 16, racing: 0.2}
    viewers: {total: 15, zipf: 1.1, arrive_over: 2s}
faults:
  - {at: 1s, do: slow_disk, node: "store:0", by: 2s, for: 4s}
  - {at: 6s, do: wipe, node: "store:1", for: 1s}
  - {at: 10s, do: rewind, node: "control:leader", for: 2s}
  - {at: 27s, do: corrupt, node: "store:2"}
  - {at: 33s, do: wipe, node: "control:1", for: 2s}
  - {at: 47s, do: rewind, node: "store:0", for: 1s}
  - {at: 54s, do: power_loss, node: ["store:0", "store:1", "store:2", "mixer:busiest"], for: 2s}
