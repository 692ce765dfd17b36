# Every link setting, on links that are good, only just poor and worse, with seats changing and viewers on links too.
name: odd-links
seed: 22
ramp: 5s
duration: 60s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: roaming
    count: 5
    speakers: {3: 1, 5: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, duplicate: 0.1, rebind_every: 9s, clock_offset: 10h, clock_ppm: 500}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 2, unmute: 16, racing: 0.5}
    viewers: {total: 30, stay: 10s, link: {loss: 0.05, delay: 40ms, jitter: 20ms, rebind_every: 9s}}
  - name: loud
    count: 2
    speakers: {9: 1}
    talking: 1
    link: {loss: 0.05, delay: 40ms, jitter: 20ms}
    odd_guests:
      - {rooms: 1, link: {loss: 0.15, burst: 5, delay: 90ms, jitter: 80ms}}
    seat_ops: {join: 10, leave: 2, racing: 1}
    viewers: {total: 10, link: {delay: 200ms, kbps: 600}}
  - name: poor-host
    count: 4
    speakers: {3: 1}
    link: {loss: 0.15, burst: 5, delay: 90ms, jitter: 80ms}
    odd_guests:
      - {rooms: 1, link: {}}
    seat_ops: {join: 2, kick: 2, mute: 2, unmute: 16}
    viewers: {total: 8, link: {delay: 40ms, outage: {every: 15s, for: 8s}}}
  - name: tunnels
    count: 6
    speakers: {3: 1}
    talking: 0
    odd_guests:
      - {rooms: 0.33, link: {delay: 40ms, outage: {every: 25s, for: 12s}}}
      - {rooms: 0.33, link: {loss: 0.05, delay: 60ms, outage: {every: 6s, for: 500ms}, rebind_every: 11s}}
      - {rooms: 0.34, link: {loss: 0.6, delay: 300ms, kbps: 100}}
  - name: solo
    count: 2
    speakers: {1: 1}
    link: {}
    lifetime: 8s
    seat_ops: {mute: 10, unmute: 10}
    viewers: {total: 4, arrive_over: 0s}
