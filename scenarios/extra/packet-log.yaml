# Media that for a time only a relay's packet log has: the relay is paused, is cut off, or dies in an outage, with the mixer.
name: packet-log
seed: 1
ramp: 4s
duration: 90s
cluster: {control: 3, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: talk
    count: 9
    speakers: {2: 1, 4: 2}
    link: {loss: 0.02, delay: 40ms, jitter: 20ms}
    odd_guests:
      - {rooms: 0.3, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 2, unmute: 8}
faults:
  - {at: 3s, do: pause, node: "relay:0", for: 6s}
  - {at: 22s, do: cut, node: "relay:1", for: 6s}
  - {at: 44s, do: kill, node: ["store:0", "store:1"], for: 20s}
  - {at: 50s, do: kill, node: "relay:2", for: 25s}
  - {at: 59s, do: kill, node: ["relay:0", "mixer:0"], for: 3s}
