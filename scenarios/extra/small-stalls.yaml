# stalls.yaml, small enough for a laptop.
name: small-stalls
seed: 1
ramp: 3s
duration: 35s
cluster: {control: 1, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    count: 4
    speakers: {3: 1}
    talking: 1
    link: {loss: 0.01, delay: 20ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {delay: 30ms, jitter: 10ms, stall: {every: 9s, for: 2s}}}
      - {rooms: 0.5, link: {delay: 30ms, jitter: 10ms, stall: {every: 15s, for: 7s}}}
    seat_ops: {mute: 8, unmute: 16, stage: 10}
    viewers: {total: 4}
  - name: stock
    count: 4
    speakers: {3: 1}
    talking: 1
    client: stock
    link: {loss: 0.01, delay: 20ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {delay: 30ms, jitter: 10ms, stall: {every: 9s, for: 2s}}}
      - {rooms: 0.5, link: {delay: 30ms, jitter: 10ms, stall: {every: 15s, for: 7s}}}
    seat_ops: {mute: 8, unmute: 16, stage: 10}
    viewers: {total: 4}
faults:
  - {at: 20s, do: kill, node: "relay:busiest", for: 4s}
