# A region loses the rest of the world for 15 s. Its speakers must go on hearing each other, and what they said must be saved.
name: region-cut
seed: 23
profile: standard
ramp: 10s
duration: 50s
cluster: {control: 3, relay: 4, mixer: 2, store: 3, edge: 2}
regions: {names: [eu, us], between: {delay: 70ms, jitter: 2ms, loss: 0.002}}
rooms:
  - name: across
    count: 20
    client: stock
    speakers: {2: 3, 4: 3, 6: 2, 9: 1}
    from: {eu: 1, us: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    viewers: {total: 60, zipf: 1.2, stay: 30s}
faults:
  - {at: 15s, do: cut, region: us, for: 15s}
