# zombies.yaml, small enough for a laptop, and with a degraded node as well.
name: small-zombies
seed: 4
ramp: 5s
duration: 78s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 6
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 16, leave: 4, kick: 12, mute: 12, unmute: 30, racing: 0.4}
    viewers: {total: 18, zipf: 1.1, arrive_over: 2s}
faults:
  - {at: 2s, do: pause, node: "mixer:busiest", for: 4s}
  - {at: 11s, do: pause, node: "relay:busiest", for: 4s}
  - {at: 20s, do: cut, node: "mixer:busiest", one_way: true, for: 4s}
  - {at: 29s, do: cut, node: "relay:busiest", from: ["speakers"], for: 4s}
  - {at: 38s, do: cut, node: "relay:0", from: ["mixer:0"], for: 4s}
  - {at: 47s, do: cut, node: "control:leader", for: 4s}
  - {at: 55s, do: skew, node: "relay:any", by: -30s, for: 4s}
  - {at: 56s, do: degrade, node: "store:any", link: {loss: 0.05, delay: 50ms}, for: 4s}
  - {at: 62s, do: kill, node: ["control:0", "control:1"], for: 3s}
