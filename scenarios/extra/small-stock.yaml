# stock.yaml, small enough for a laptop.
name: small-stock
seed: 16
ramp: 3s
duration: 25s
cluster: {control: 1, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - name: talk
    count: 6
    client: stock
    speakers: {4: 2, 6: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.2, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms}}
    seat_ops: {kick: 2, mute: 4}
    viewers: {total: 6, zipf: 1.1, arrive_over: 2s}
faults:
  - {at: 10s, do: kill, node: "relay:busiest"}
