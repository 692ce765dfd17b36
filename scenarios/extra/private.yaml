# Each role dies or is drained in turn, under private rooms.
name: private
seed: 71
ramp: 5s
duration: 62s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 6
    private: true
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 16, racing: 0.2}
    viewers: {total: 24, zipf: 1.1, stay: 40s, arrive_over: 2s}
faults:
  - {at: 2s, do: kill, node: "mixer:busiest", for: 4s}
  - {at: 11s, do: kill, node: "relay:busiest", for: 4s}
  - {at: 20s, do: kill, node: "control:leader", for: 4s}
  - {at: 29s, do: kill, node: ["store:any", "edge:busiest"], for: 4s}
  - {at: 38s, do: drain, node: "relay:busiest", for: 6s}
  - {at: 46s, do: drain, node: "mixer:busiest", for: 4s}
  - {at: 54s, do: kill, node: ["mixer:busiest", "control:leader"], for: 4s}
