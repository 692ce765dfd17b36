# Guests come and go every few seconds on links that lose 5%, so that joins have a 99th percentile.
name: joins
seed: 6
profile: standard
ramp: 5s
duration: 30s
cluster: {control: 3, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - name: talk
    count: 40
    speakers: {3: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 30, leave: 32}
