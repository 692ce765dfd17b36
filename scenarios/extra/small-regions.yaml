# region-cut.yaml, small enough for a laptop.
name: small-regions
seed: 23
ramp: 10s
duration: 35s
cluster: {control: 3, relay: 4, mixer: 2, store: 3, edge: 2}
regions: {names: [eu, us], between: {delay: 70ms, jitter: 2ms, loss: 0.002}}
rooms:
  - name: across
    count: 5
    client: stock
    speakers: {2: 2, 4: 2, 6: 1}
    from: {eu: 1, us: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms, clock_offset: 90s, clock_ppm: 200}
    viewers: {total: 15, zipf: 1.2, stay: 30s, arrive_over: 2s}
  - name: home # A seat change waits for a region that is cut off, so only these rooms have any.
    count: 2
    speakers: {4: 1}
    from: {eu: 1}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 16, racing: 0.2}
faults:
  - {at: 10s, do: cut, region: us, for: 10s}
