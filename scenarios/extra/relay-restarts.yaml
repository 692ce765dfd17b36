# The only relay restarts at once, again and again. The mixers find it at different moments, and must keep their rooms.
name: relay-restarts
seed: 41
profile: thin
ramp: 3s
duration: 70s
cluster: {control: 3, relay: 1, mixer: 3, store: 3, edge: 1}
rooms:
  - name: talk
    count: 12
    speakers: {3: 1}
    link: {delay: 40ms}
faults:
  - {at: 4s, do: kill, node: "relay:0", for: 0.5s}
  - {at: 17s, do: kill, node: "relay:0", for: 0.55s}
  - {at: 30s, do: kill, node: "relay:0", for: 0.6s}
  - {at: 43s, do: kill, node: "relay:0", for: 0.7s}
  - {at: 56s, do: kill, node: "relay:0", for: 1.2s}
