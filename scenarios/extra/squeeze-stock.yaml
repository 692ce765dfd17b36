# squeeze.yaml, with a flood of stock clients. They cost a relay half more, which admission learns only as they connect.
name: squeeze-stock
seed: 14
profile: standard
ramp: 10s
duration: 115s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
cpus: {relay: 1, mixer: 1, shared: 4}
rooms:
  - name: first
    count: 50
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    viewers: {total: 500, zipf: 1.1}
  - name: flood
    count: 1000
    start: 10s
    open_over: 3s
    may_be_refused: true
    client: stock
    speakers: {2: 1, 6: 2, 9: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 6}
faults:
  - {at: 40s, do: kill, node: "relay:0"}
  - {at: 50s, do: starve, node: ["relay:1", "relay:2"], share: 0.25, for: 15s}
  - {at: 75s, do: starve, node: ["relay:1", "relay:2"], share: 0.75, for: 8s}
