# The link of one mixer becomes narrower than its rooms need. Once they have left it looks well, and is given rooms again.
name: narrow-mixer
seed: 1
ramp: 5s
duration: 36s
cluster: {control: 3, relay: 2, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 36
    speakers: {4: 1, 6: 1}
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    viewers: {total: 72, zipf: 0.5, stay: 30s, arrive_over: 2s}
faults:
  - {at: 8s, do: degrade, node: "mixer:busiest", link: {kbps: 10000}, for: 20s}
