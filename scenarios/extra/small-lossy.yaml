# lossy.yaml, small enough for a laptop, and with viewers on lossy links as well.
name: small-lossy
seed: 6
ramp: 3s
duration: 30s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: bystanders
    count: 3
    speakers: {2: 1, 4: 1, 6: 1}
    place: {mixer: 0}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    viewers: {total: 9, zipf: 1.1, arrive_over: 2s, link: {loss: 0.01, delay: 20ms, jitter: 10ms}}
  - name: with-a-bad-guest
    count: 5
    speakers: {4: 1}
    place: {mixer: 0}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.2, link: {loss: 0.15, delay: 40ms, jitter: 20ms}}
      - {rooms: 0.2, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms}}
      - {rooms: 0.2, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 20s, for: 2s}, rebind_every: 25s}}
      - {rooms: 0.2, link: {loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 500}}
      - {rooms: 0.2, link: {delay: 900ms, jitter: 200ms, duplicate: 0.05}}
    viewers: {total: 10, zipf: 1.1, arrive_over: 2s}
