# One of two relays dies in a cell that stock clients have filled, and the other then loses a quarter of its core.
name: stock-full
seed: 19015
ramp: 6s
duration: 85s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
cpus: {relay: 1, shared: 2}
rooms:
  - name: talk
    count: 50
    client: stock
    speakers: {4: 1, 6: 2, 9: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 2, kick: 1, mute: 3, unmute: 5}
    viewers: {total: 50, zipf: 1.0}
  - name: flood
    count: 500
    start: 3s
    open_over: 2s
    may_be_refused: true
    client: stock
    speakers: {2: 1, 6: 2}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms}
faults:
  - {at: 20s, do: kill, node: "relay:0"}
  - {at: 30s, do: starve, node: "relay:1", share: 0.25, for: 12s}
  - {at: 50s, do: starve, node: "relay:1", share: 0.8, for: 8s}
