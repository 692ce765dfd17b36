# Ordinary faults in a service of three cells. Clients use any cell's nodes, and a fault excuses nothing in another cell's rooms.
name: cells-failover
seed: 1901
ramp: 8s
duration: 125s
cluster: {cells: 3, control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 36
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 16, racing: 0.2}
    viewers: {total: 300, zipf: 1.1, stay: 20s, arrive_over: 2s}
  - name: brief # These keep opening, through every fault.
    count: 9
    speakers: {2: 1}
    lifetime: 10s
    viewers: {total: 9, arrive_over: 1s}
faults:
  - {at: 2s, do: kill, node: "mixer:busiest", for: 5s}
  - {at: 11s, do: kill, node: "relay:busiest@1", for: 5s}
  - {at: 20s, do: kill, node: "control:leader@0", for: 5s}
  - {at: 29s, do: power_loss, node: ["store:any@0", "store:any@1", "store:any@2"], for: 5s}
  - {at: 38s, do: pause, node: "control:leader@2", for: 5s}
  - {at: 47s, do: drain, node: ["relay:busiest@2", "mixer:busiest@0"], for: 6s}
  - {at: 56s, do: cut, node: "control:leader@1", for: 5s}
  - {at: 65s, do: wipe, node: ["store:0@0", "store:0@2"], for: 5s}
  - {at: 74s, do: degrade, node: "relay:busiest", link: {loss: 0.2, delay: 200ms}, for: 5s}
  - {at: 83s, do: skew, node: ["control:leader@1", "edge:0@1"], by: -90s, for: 8s}
  - {at: 92s, do: slow_disk, node: "control:any@0", by: 500ms, for: 6s}
  - {at: 101s, do: drain, node: "control:leader", for: 5s}
  - {at: 112s, do: kill, node: ["control:leader@0", "control:leader@1", "control:leader@2"], for: 5s}
