# Faults that leave a node's heartbeats on time, so that only its other signals can show them. Then two mixers of three die at once.
name: unwell
seed: 17
ramp: 5s
duration: 92s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 30
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 90, zipf: 0.5, stay: 20s, arrive_over: 2s}
faults:
  - {at: 2s, do: cut, node: "mixer:busiest", from: ["store:0", "store:1"], for: 10s}
  - {at: 17s, do: cut, node: "mixer:busiest", from: ["relay:0", "relay:1"], for: 10s}
  - {at: 32s, do: cut, node: "mixer:busiest", from: ["control:0"], for: 10s}
  - {at: 47s, do: degrade, node: "mixer:busiest", link: {loss: 0.25}, for: 10s}
  - {at: 62s, do: degrade, node: "relay:busiest", link: {loss: 0.25}, for: 10s}
  - {at: 80s, do: kill, node: ["mixer:0", "mixer:1"], for: 8s}
