# Stock clients leave a relay and return to it, while seats change. Their bandwidth estimates must not suffer.
name: stock-returns
seed: 19011
ramp: 6s
duration: 70s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: stock
    count: 30
    client: stock
    speakers: {2: 1, 4: 2, 6: 2, 9: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.2, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms}}
      - {rooms: 0.1, link: {loss: 0.02, delay: 40ms, kbps: 600}}
      - {rooms: 0.1, link: {loss: 0.02, delay: 40ms, outage: {every: 20s, for: 2s}}}
      - {rooms: 0.1, link: {loss: 0.05, delay: 40ms, duplicate: 0.05, rebind_every: 15s}}
    seat_ops: {join: 4, leave: 1, kick: 2, mute: 6, unmute: 8, racing: 0.2}
    viewers: {total: 80, zipf: 1.0}
  - name: app
    count: 8
    lifetime: 30s
    speakers: {4: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 4, kick: 2, mute: 6, unmute: 8}
faults:
  - {at: 4s, do: kill, node: "relay:busiest", for: 6s}
  - {at: 20s, do: pause, node: "relay:busiest", for: 3s}
  - {at: 33s, do: cut, node: "relay:busiest", from: [speakers], for: 5s}
  - {at: 48s, do: pause, node: "mixer:busiest", for: 4s}
  - {at: 58s, do: kill, node: "control:leader", for: 5s}
