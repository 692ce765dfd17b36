# Speakers are moved between relays just after their unmutes. It broke `mix_complete`: see journal/audit.md, finding 12.
name: unmutes-and-drains
seed: 712
ramp: 5s
duration: 60s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 30
    speakers: {2: 1, 4: 2, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 40, unmute: 240, racing: 0.3}
    viewers: {total: 24, zipf: 1.1, stay: 40s, arrive_over: 2s}
faults:
  - {at: 3s, do: drain, node: "relay:busiest", for: 8s}
  - {at: 16s, do: drain, node: "relay:busiest", for: 8s}
  - {at: 29s, do: drain, node: ["relay:busiest", "mixer:busiest"], for: 8s}
  - {at: 44s, do: drain, node: "relay:busiest", for: 8s}
