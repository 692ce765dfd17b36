# Guests move to and from backstage, and video is muted, while mixers and relays are paused or cut off from control.
name: backstage-zombies
seed: 1
ramp: 5s
duration: 60s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 1}
rooms:
  - name: talk
    count: 30
    speakers: {4: 1}
    rehearsal: 10s
    seat_ops: {join: 1, kick: 1, stage: 20, racing: 0.2}
faults:
  - {at: 5s, do: pause, node: "mixer:busiest", for: 4s}
  - {at: 18s, do: pause, node: "relay:busiest", for: 4s}
  - {at: 31s, do: cut, node: "mixer:busiest", from: ["control:0", "control:1", "control:2"], for: 5s}
  - {at: 45s, do: cut, node: "relay:busiest", from: ["control:0", "control:1", "control:2"], for: 5s}
