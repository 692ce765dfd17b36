# Each role in turn gets a network that still carries its heartbeats, but not its work.
name: degraded
ramp: 4s
duration: 72s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - count: 15
    speakers: {4: 1}
    seat_ops: {join: 4, kick: 4, mute: 2, unmute: 10, racing: 0.5}
    viewers: {total: 30, arrive_over: 1s}
faults:
  - {at: 3s, do: degrade, node: "control:leader", link: &bad {loss: 0.05, delay: 40ms, jitter: 20ms}, for: 11s}
  - {at: 17s, do: degrade, node: "mixer:busiest", link: *bad, for: 11s}
  - {at: 31s, do: degrade, node: "relay:busiest", link: *bad, for: 11s}
  - {at: 45s, do: degrade, node: "edge:busiest", link: *bad, for: 11s}
  - {at: 59s, do: degrade, node: "store:any", link: *bad, for: 11s}
