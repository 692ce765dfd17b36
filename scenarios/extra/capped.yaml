# A flood fills a cell that is capped by node_rooms. Then a relay and a mixer die, and the reserve takes their rooms.
name: capped
seed: 12
profile: standard
ramp: 5s
duration: 45s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
node_rooms: 40
rooms:
  - name: first
    count: 30
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 1, kick: 1, mute: 1, unmute: 4, racing: 0.2}
    viewers: {total: 200, zipf: 1.1}
  - name: flood
    count: 400
    start: 3s
    open_over: 0s
    may_be_refused: true
    speakers: {2: 1, 6: 2, 9: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 6}
faults:
  - {at: 15s, do: kill, node: "relay:busiest"}
  - {at: 30s, do: kill, node: "mixer:busiest"}
