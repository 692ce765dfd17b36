# Like overload.yaml, but the flood is of small rooms, which fill the mixers first, and then a mixer dies.
name: overload-mixers
seed: 31
profile: standard
ramp: 10s
duration: 60s
cluster: {control: 3, relay: 3, mixer: 2, store: 3, edge: 2}
cpus: {relay: 1, mixer: 1, shared: 4}
rooms:
  - name: first
    count: 30
    speakers: {2: 1, 4: 2, 6: 3}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms}
    seat_ops: {join: 1, leave: 0.5, kick: 0.5, mute: 1, unmute: 4}
    viewers: {total: 300, zipf: 1.1}
  - name: flood
    count: 800
    start: 5s
    open_over: 15s
    may_be_refused: true
    speakers: {2: 2, 3: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms}
    seat_ops: {join: 2}
faults:
  - {at: 30s, do: kill, node: "mixer:busiest"}
