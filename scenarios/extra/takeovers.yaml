# Far speakers change relay every few seconds, while one mixer after another dies. Late frames so straddle many takeovers.
name: takeovers
seed: 19
ramp: 5s
duration: 110s
cluster: {control: 3, relay: 2, mixer: 3, store: 3, edge: 1}
rooms:
  - name: across
    count: 20
    client: stock
    speakers: {4: 3, 6: 2}
    link: {loss: 0.05, delay: 110ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200, outage: {every: 6s, for: 450ms}}
    viewers: {total: 16, zipf: 1.2, stay: 30s}
faults:
  - {at: 3s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 7s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 11s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 15s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 19s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 23s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 27s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 31s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 35s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 39s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 43s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 47s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 51s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 55s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 59s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 63s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 67s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 71s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 75s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 79s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 83s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 87s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 91s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 95s, do: kill, node: "mixer:busiest", for: 2s}
  - {at: 99s, do: kill, node: "mixer:busiest", for: 2s}
