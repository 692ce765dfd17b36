# A relay with 2,000 rooms dies just as the only other has restarted, so none of its 12,000 speakers has a standby.
name: unwarned
seed: 23
profile: thin
ramp: 40s
duration: 35s
cluster: {control: 3, relay: 2, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 2000
    speakers: {6: 1}
    link: {loss: 0.02, delay: 40ms, jitter: 20ms}
    viewers: {total: 2000, zipf: 1.0}
faults:
  - {at: 3s, do: kill, node: "relay:1", for: 14500ms}
  - {at: 18s, do: kill, node: "relay:0"}
