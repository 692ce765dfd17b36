# The only mixer is cut off from control. Unless its relays tell it of them, it goes on mixing speakers who are muted or kicked meanwhile.
# When the cut heals, only the seat fence keeps those parts out of the feed. After a long cut the seat check
# refuses them first, and after a short one the commit's own compare must.
name: stale-seats
seed: 1
ramp: 3s
duration: 26s
cluster: {control: 1, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - name: talk
    count: 10
    speakers: {4: 1}
    seat_ops: {join: 12, kick: 12, mute: 30, unmute: 6}
faults:
  - {at: 2s, do: cut, node: "mixer:0", from: ["control:0"], for: 4s}
  - {at: 9s, do: cut, node: "mixer:0", from: ["control:0"], for: 1900ms}
  - {at: 13s, do: cut, node: "mixer:0", from: ["control:0"], for: 2300ms}
  - {at: 17s, do: cut, node: "mixer:0", from: ["control:0"], for: 1500ms}
  - {at: 21s, do: cut, node: "mixer:0", from: ["control:0"], for: 1700ms}
