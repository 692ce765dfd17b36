# Many rehearsals go live at one moment, beside rooms that are live already.
name: going-live
seed: 1
ramp: 10s
duration: 30s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: live
    count: 20
    speakers: {4: 1}
    viewers: {total: 40}
  - name: rehearsed
    count: 130
    speakers: {4: 1}
    live_at: 15s
    viewers: {total: 130}
