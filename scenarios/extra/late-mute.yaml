# The ledger's leader has a bad network, four times, while many seats are muted and unmuted.
name: late-mute
seed: 21
ramp: 5s
duration: 64s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: talk
    count: 12
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 16, unmute: 32, racing: 0.2}
faults:
  - {at: 2s, do: degrade, node: "control:leader", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 10s}
  - {at: 18s, do: degrade, node: "control:leader", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 10s}
  - {at: 34s, do: degrade, node: "control:leader", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 10s}
  - {at: 50s, do: degrade, node: "control:leader", link: {loss: 0.2, delay: 150ms, jitter: 100ms}, for: 10s}
