# One relay of two loses most of its core, twice. Only the first 3 s are excused, so its rooms must move in that time.
name: starved-relay
seed: 21
ramp: 10s
duration: 50s
cluster: {control: 1, relay: 2, mixer: 1, store: 1, edge: 1}
cpus: {relay: 1, mixer: 1, shared: 1}
node_rooms: 100
rooms:
  - name: talk
    count: 90
    speakers: {2: 1, 6: 1, 9: 3}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
faults:
  - {at: 5s, do: starve, node: "relay:0", share: 0.8, for: 12s}
  - {at: 32s, do: starve, node: "relay:busiest", share: 0.6, for: 12s}
