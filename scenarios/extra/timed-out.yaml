# A guest's link is out for longer than a seat's timeout, so control frees the seat.
name: timed-out
seed: 1
profile: thin
ramp: 2s
duration: 100s
cluster: {control: 1, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - name: talk
    count: 8
    speakers: {4: 1}
    odd_guests:
      - {rooms: 1, link: {delay: 30ms, outage: {every: 85s, for: 70s}}}
    seat_ops: {mute: 4, unmute: 16}
