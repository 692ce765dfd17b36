# Many unmutes on short, lossy links that often change their port. See journal/keyframe-requests.md.
name: unmutes
seed: 1
profile: standard
ramp: 3s
duration: 60s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: restless
    count: 40
    speakers: {3: 1}
    link: {loss: 0.05, delay: 5ms, jitter: 20ms, duplicate: 0.05, rebind_every: 5s}
    seat_ops: {mute: 20, unmute: 60, racing: 0.2}
