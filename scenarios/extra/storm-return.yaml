# A small storm on bad links: a relay and a mixer that have most of the rooms die, and come back.
name: storm-return
seed: 44
profile: thin
ramp: 15s
duration: 75s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: displaced
    count: 360
    speakers: {6: 1}
    place: {relay: 0, mixer: 0}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms}}
    viewers: {total: 500, zipf: 1.0}
  - name: bystanders
    count: 40
    speakers: {6: 1}
    place: {relay: 1, mixer: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 20ms}
    seat_ops: {join: 1, leave: 0.5, kick: 0.5, mute: 1, unmute: 4, racing: 0.2}
faults:
  - {at: 2s, do: kill, node: "mixer:0", for: 10s}
  - {at: 25s, do: kill, node: "relay:0", for: 18s}
