# peak.yaml without the speakers' media, on one machine of 32 cores: 20,000 rooms and 120,000 signaling streams in five cells.
# Probes follow about 2,200 rooms. A zone carries 2,000. `scripts/bench backbone` runs it, and BACKBONE_ROOMS sizes it.
name: backbone
seed: 11
profile: thin
ramp: 90s
duration: 150s
backbone: {followed: 0.11}
cluster: {cells: 5, control: 3, api: 4, relay: 6, mixer: 2, store: 6, edge: 1}
zones: 10
flags: {control: [--admission=off]}
rooms:
  - name: talk
    count: 20000
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 2}
    seat_ops: {join: 0.4, leave: 0.2, kick: 0.2, mute: 0.4, unmute: 2, racing: 0.1}
faults:
  - {at: 20s, do: kill, node: "relay:zone", for: 25s}
  - {at: 60s, do: kill, node: "mixer:zone", for: 25s}
  - {at: 100s, do: kill, node: "control:leader", for: 15s}
  - {at: 125s, do: power_loss, node: "store:any", for: 10s}
