# Users are banned, moderators come and go, and the host's role changes hands, while nodes of each role fail.
name: moderation
seed: 4401
ramp: 5s
duration: 70s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 30
    speakers: {3: 1, 4: 2, 6: 1, 9: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 1, leave: 0.5, kick: 0.5, mute: 3, unmute: 10, moderate: 12, racing: 0.5}
    viewers: {total: 30, zipf: 1.1, stay: 40s, arrive_over: 2s}
faults:
  - {at: 5s, do: kill, node: "control:leader", for: 6s}
  - {at: 20s, do: kill, node: "mixer:busiest", for: 6s}
  - {at: 32s, do: pause, node: "control:leader", for: 4s}
  - {at: 45s, do: kill, node: "relay:busiest", for: 6s}
  - {at: 60s, do: kill, node: "store:0", for: 5s}
