# One mixer, and then one relay, loses most of its core to another process, while the others of its role are well.
# Each fault lasts long enough for rooms to be moved back, which must not happen.
name: starved
seed: 18
ramp: 6s
duration: 100s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 2}
cpus: {relay: 1, mixer: 1, shared: 2}
rooms:
  - name: talk
    count: 70
    speakers: {4: 1, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    viewers: {total: 140, zipf: 0.5, arrive_over: 2s}
faults:
  - {at: 4s, do: starve, node: "mixer:busiest", share: 0.93, for: 40s}
  - {at: 54s, do: starve, node: "relay:busiest", share: 0.9, for: 40s}
