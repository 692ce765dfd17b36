# A relay dies, and then the one that took over; a zone's mixers go; two of five control nodes.
name: dominoes
seed: 21
ramp: 5s
duration: 70s
cluster: {control: 5, relay: 4, mixer: 4, store: 4, edge: 3}
zones: 2
rooms:
  - name: talk
    count: 12
    place: {relay: 0}
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 60, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: kill, node: "relay:0", for: 25s}
  - {at: 7s, do: kill, node: "relay:busiest", for: 20s}
  - {at: 18s, do: kill, node: "mixer:zone", for: 12s}
  - {at: 34s, do: kill, node: ["control:leader", "control:4"], for: 12s}
  - {at: 48s, do: kill, node: "relay:zone"}
  - {at: 58s, do: wipe, node: "mixer:busiest", for: 100ms}
  - {at: 62s, do: kill, node: "edge:zone"}
