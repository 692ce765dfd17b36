# cold.yaml for a machine of 8 cores: a relay dies 3 s after the other relays have restarted.
name: small-cold
seed: 13
profile: thin
ramp: 15s
duration: 40s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: displaced
    count: 400
    speakers: {6: 1}
    place: {relay: 0}
    link: {loss: 0.02, delay: 40ms, jitter: 20ms}
    viewers: {total: 400, zipf: 1.0}
faults:
  - {at: 2s, do: kill, node: ["relay:1", "relay:2"], for: 5s}
  - {at: 10s, do: kill, node: "relay:0"}
