# random-1406.yaml, with new rooms that ask for the relay whose link is narrow. See journal/health.md.
name: narrow-relay
seed: 1406
profile: thin
ramp: 0s
duration: 45s
cluster: {control: 3, relay: 3, mixer: 3, store: 2, edge: 2}
rooms:
  - name: group-0
    count: 3
    speakers: {3: 2, 9: 1}
    talking: 0.25
    link: {}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {delay: 40ms}}
  - name: group-1
    count: 2
    speakers: {2: 1, 4: 2, 6: 1}
    talking: 0.8
    start: 17s
    open_over: 0s
    lifetime: 10s
    place: {relay: 0}
    link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}
    viewers: {total: 30, zipf: 1.1, stay: 10s, arrive_over: 3s, link: {}}
faults:
  - {at: 4s, do: slow_disk, node: "control:1", by: 300ms, for: 5s}
  - {at: 13s, do: degrade, node: "relay:0", link: {kbps: 1000}, for: 7s}
  - {at: 23s, do: kill, node: "edge:busiest", for: 5s}
  - {at: 33s, do: kill, node: "control:leader"}
