# What `kitelab measure` runs: rooms like peak.yaml's, which keep 8 cores about as busy as a run across machines does.
name: measure
seed: 1
profile: thin
ramp: 8s
duration: 15s
cluster: {control: 1, relay: 2, mixer: 1, store: 2, edge: 1}
flags: {control: ["--admission=off"]}
rooms:
  - name: talk
    count: 280
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 2}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms}
    viewers: {total: 1400, zipf: 1.0, arrive_over: 1s}
