# Each cell in turn is lost whole, and comes back. The rooms of the others are excused nothing, and new rooms must open.
# Cell 0 is the one through which the others joined.
name: cells-lost
seed: 1903
ramp: 8s
duration: 125s
cluster: {cells: 3, control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
rooms:
  - name: talk
    count: 30
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 16, racing: 0.2}
    viewers: {total: 300, zipf: 1.1, stay: 20s, arrive_over: 2s}
  - name: brief # These keep opening, through every fault.
    count: 15
    speakers: {2: 1}
    lifetime: 10s
    viewers: {total: 15, arrive_over: 1s}
faults:
  - {at: 3s, do: power_loss, node: "cell:0", for: 15s}
  - {at: 40s, do: cut, node: "cell:1", from: ["cell:0", "cell:2", speakers, viewers], for: 15s}
  - {at: 80s, do: pause, node: "cell:2", for: 15s}
