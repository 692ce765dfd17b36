# Every room's relay and mixer die at the same instant, and with them all that either held.
name: together
seed: 14
profile: standard
ramp: 5s
duration: 60s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: talk
    count: 30
    speakers: {6: 1}
    talking: 0.12   # many say little more than the 200 packets from which the floors apply
    place: {relay: 0, mixer: 0}
    link: {loss: 0.02, delay: 40ms, jitter: 20ms}
faults:
  - {at: 10s, do: kill, node: ["relay:0", "mixer:0"]}
