# lossy.yaml without its bad guests, to show what they cost the bystanders.
name: bystanders
seed: 6
profile: standard
ramp: 15s
duration: 60s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: bystanders
    count: 150
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 1}
    place: {mixer: 0}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    viewers: {total: 500, zipf: 1.1}
  - name: with-no-bad-guest
    count: 150
    speakers: {4: 1, 6: 2, 9: 1}
    place: {mixer: 0}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    viewers: {total: 500, zipf: 1.1}
