# Each relay in turn loses 8% on all its links. Its trunks stall, and it stays on as the standby. No feed may wait for it for long.
name: lossy-relay
seed: 8
ramp: 4s
duration: 60s
cluster: {control: 3, relay: 3, mixer: 2, store: 3, edge: 2}
rooms:
  - name: talk
    count: 18
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 10ms}
    odd_guests:   # Their outages make them move between the relays.
      - {rooms: 0.7, link: {loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 7s, for: 1s}}}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 36, zipf: 0.2, arrive_over: 1s}
faults:
  - {at: 3s, do: degrade, node: "relay:busiest", link: &bad {loss: 0.08, delay: 40ms, jitter: 20ms}, for: 13s}
  - {at: 22s, do: degrade, node: "relay:busiest", link: *bad, for: 13s}
  - {at: 41s, do: degrade, node: "relay:busiest", link: *bad, for: 13s}
