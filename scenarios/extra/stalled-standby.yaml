# The standby's trunks stall for 7 s, as heavy loss can make them, while guests on patchy links move between the relays.
# Control hears it, and keeps it for those guests. No feed may stand still for them.
name: stalled-standby
seed: 9
ramp: 4s
duration: 40s
cluster: {control: 3, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - name: talk
    count: 12
    speakers: {4: 1}
    place: {relay: 0}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    odd_guests:
      - {rooms: 1, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 5s, for: 1s}}}
    viewers: {total: 24, zipf: 0.1, arrive_over: 1s}
faults:
  - {at: 8s, do: cut, node: "relay:1", from: ["relay:0", "mixer:0"], for: 7s}
  - {at: 27s, do: cut, node: "relay:1", from: ["relay:0", "mixer:0"], for: 7s}
