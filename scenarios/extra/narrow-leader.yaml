# Each leader in turn gets a link that is too narrow for the ledger, while viewers keep arriving.
name: narrow-leader
seed: 1
profile: thin
ramp: 3s
duration: 60s
cluster: {control: 3, relay: 3, mixer: 2, store: 4, edge: 2}
rooms:
  - name: talk
    count: 5
    speakers: {4: 1}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s}
faults:
  - {at: 2s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 4s}
  - {at: 9s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 4s}
  - {at: 16s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 4s}
  - {at: 23s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 4s}
  - {at: 30s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 4s}
  - {at: 37s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 4s}
  - {at: 44s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 4s}
  - {at: 51s, do: degrade, node: "control:leader", link: {kbps: 1000}, for: 4s}
