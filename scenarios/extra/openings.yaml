# For `kitelab plan`: 1,000 rooms open in each second, and their hosts go on air. Each must be answered within 1 s.
name: openings
seed: 12
profile: thin
ramp: 20s
duration: 20s
cluster: {control: 3, relay: 30, mixer: 10, store: 30, edge: 16}
rooms:
  - name: talk
    count: 20000
    speakers: {1: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
