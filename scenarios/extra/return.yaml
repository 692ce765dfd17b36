# A relay and a mixer die with a third of the rooms, and come back. Their return excuses nothing.
name: return
seed: 43
profile: thin
ramp: 10s
duration: 100s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 1}
rooms:
  - name: talk
    count: 300
    speakers: {6: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms}
    viewers: {total: 300, zipf: 1.0}
faults:
  - {at: 2s, do: kill, node: "relay:0", for: 18s}
  - {at: 45s, do: kill, node: "mixer:0", for: 10s}
