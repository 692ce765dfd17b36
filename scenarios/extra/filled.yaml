# The cell of main.yaml is asked for rooms until it refuses them. It then loses a relay, a quarter of the other relays' CPU, and a mixer.
name: filled
seed: 21
ramp: 30s
duration: 55s
cluster: {control: 3, relay: 4, mixer: 4, store: 3, edge: 2}
cpus: {relay: 2, mixer: 1, shared: 4}
rooms:
  - name: talk
    count: 1100
    may_be_refused: true
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 2}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    odd_guests:
      - {rooms: 0.2, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms}}
    seat_ops: {join: 1, leave: 0.5, kick: 0.5, mute: 1, unmute: 4, racing: 0.2}
    viewers: {total: 3000, zipf: 1.1, stay: 40s}
faults:
  - {at: 5s, do: kill, node: "relay:0"}
  - {at: 15s, do: starve, node: ["relay:1", "relay:2", "relay:3"], share: 0.25, for: 12s}
  - {at: 32s, do: kill, node: "mixer:busiest"}
