# Guests join all the time, while relays are drained. See journal/capture-times.md.
name: joins-and-drains
seed: 4
profile: standard
ramp: 3s
duration: 62s
cluster: {control: 3, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: talk
    count: 60
    speakers: {3: 1}
    talking: 0.7
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 50, leave: 40, kick: 10, mute: 6, unmute: 24, racing: 0.2}
faults:
  - {at: 3s, do: drain, node: "relay:busiest", for: 10s}
  - {at: 18s, do: drain, node: "relay:busiest", for: 10s}
  - {at: 33s, do: drain, node: "relay:busiest", for: 10s}
  - {at: 48s, do: drain, node: "relay:busiest", for: 10s}
