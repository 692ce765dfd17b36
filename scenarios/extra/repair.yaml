# A small room count on good links, for comparing ways of repair.
name: repair
seed: 6
profile: standard
ramp: 5s
duration: 25s
cluster: {control: 3, relay: 1, mixer: 1, store: 3, edge: 1}
rooms:
  - name: talk
    count: 30
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
