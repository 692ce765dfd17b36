# Each role in turn has a bad network for longer than a fault excuses.
name: degraded-badly
seed: 21
ramp: 5s
duration: 96s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 60, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: degrade, node: "store:0", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 12s}
  - {at: 18s, do: degrade, node: "mixer:busiest", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 12s}
  - {at: 34s, do: degrade, node: "relay:busiest", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 12s}
  - {at: 50s, do: degrade, node: "edge:0", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 12s}
  - {at: 66s, do: degrade, node: "control:leader", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 12s}
  - {at: 82s, do: degrade, node: "control:1", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 12s}
