# stock.yaml's rooms on one relay core, as many as it carries after a death, for comparing ways of repair.
name: repair-stock
seed: 6
profile: standard
ramp: 5s
duration: 25s
cluster: {control: 1, relay: 1, mixer: 1, store: 3, edge: 1}
cpus: {relay: 1, mixer: 1, shared: 1}
rooms:
  - name: talk
    count: 67
    client: stock
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 2}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.2, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms}}
