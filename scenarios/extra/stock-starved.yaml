# Relays with stock clients are starved, one and then all. They must not take their own delay for the listeners' queues.
name: stock-starved
seed: 19012
ramp: 6s
duration: 75s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
cpus: {relay: 1, shared: 2}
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
  - {at: 3s, do: starve, node: ["relay:0", "relay:1", "relay:2"], share: 0.25, for: 10s}
  - {at: 16s, do: starve, node: "relay:busiest", share: 0.9, for: 8s}
  - {at: 38s, do: starve, node: ["relay:0", "relay:1", "relay:2"], share: 0.9, for: 8s}
  - {at: 62s, do: drain, node: "relay:busiest", for: 8s}
