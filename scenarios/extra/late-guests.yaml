# One guest in each room is too far away to be mixed, so only their saved track has them. `make mutants` plants in it the bugs of tracks.
name: late-guests
seed: 1
ramp: 2s
duration: 15s
cluster: {control: 1, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - name: talk
    count: 4
    speakers: {2: 1}
    talking: 0.8
    odd_guests:
      - {rooms: 1, link: {delay: 600ms}}
    seat_ops: {mute: 20, unmute: 60}
