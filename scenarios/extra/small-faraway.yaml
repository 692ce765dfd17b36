# faraway.yaml, small enough for a laptop, and with the longest link that is promised a place in the feed.
name: small-faraway
seed: 18
ramp: 2s
duration: 22s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: apps
    count: 2
    speakers: {3: 1}
    talking: 0.6
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.01, delay: 150ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}}
      - {rooms: 0.5, link: {delay: 450ms, jitter: 40ms, clock_offset: 90s, clock_ppm: 200}}
    seat_ops: {mute: 6, unmute: 20}
  - name: browsers
    count: 2
    client: stock
    speakers: {3: 1}
    talking: 0.6
    odd_guests:
      - {rooms: 1, link: {delay: 330ms, jitter: 30ms, clock_offset: 90s, clock_ppm: 200}}
faults:
  - {at: 10s, do: kill, node: "relay:busiest"}
