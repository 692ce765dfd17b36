# backstage.yaml and private.yaml, small enough for a laptop.
name: small-backstage
seed: 1
ramp: 5s
duration: 36s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: private
    count: 3
    private: true
    speakers: {4: 1}
    link: {loss: 0.01, delay: 30ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 4, unmute: 8, stage: 15, moderate: 4, racing: 0.2}
    viewers: {total: 9, arrive_over: 2s}
  - name: rehearsed
    count: 3
    speakers: {4: 1}
    rehearsal: 12s
    client: stock
    link: {loss: 0.01, delay: 30ms, jitter: 10ms}
    seat_ops: {mute: 2, unmute: 4, stage: 10, racing: 0.2}
    viewers: {total: 9, arrive_over: 2s}
faults:
  - {at: 8s, do: kill, node: "relay:busiest", for: 4s}
  - {at: 17s, do: kill, node: "mixer:busiest", for: 4s}
  - {at: 26s, do: kill, node: "control:leader", for: 4s}
