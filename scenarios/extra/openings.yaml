# For `kitelab plan`: peak.yaml's rooms open at 1,000 a second, and each must be answered within 1 s.
name: openings
seed: 12
profile: thin
ramp: 20s
duration: 20s
cluster: {control: 3, relay: 30, mixer: 10, store: 30, edge: 16}
rooms:
  - name: talk
    count: 20000
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 2}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
