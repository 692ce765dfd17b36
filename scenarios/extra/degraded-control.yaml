# Each control node in turn has a bad network, while seats change often. One that follows excuses next to nothing.
name: degraded-control
seed: 25
ramp: 4s
duration: 56s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1, 4: 2}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 6, leave: 3, kick: 3, mute: 6, unmute: 24}
faults:
  - {at: 2s, do: degrade, node: "control:2", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 15s}
  - {at: 20s, do: degrade, node: "control:1", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 15s}
  - {at: 38s, do: degrade, node: "control:0", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 15s}
