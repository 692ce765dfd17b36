# A relay dies; then another, together with the control leader.
name: standby
seed: 3
profile: standard
ramp: 5s
duration: 32s
cluster: {control: 3, relay: 3, mixer: 1, store: 3, edge: 1}
rooms:
  - name: talk
    count: 40
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 1}
    place: {relay: 0}
    link: {loss: 0.02, delay: 40ms, jitter: 20ms}
faults:
  - {at: 4s, do: kill, node: "relay:busiest", for: 3s}
  - {at: 22s, do: kill, node: ["relay:busiest", "control:leader"]}
