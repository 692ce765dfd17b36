# Small thin rooms are moved from relay to relay, which excuses nothing. With two speakers at five
# pictures a second, a move that costs each of them a few is a hold.
name: moves
seed: 41
profile: thin
ramp: 6s
duration: 85s
cluster: {control: 3, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: pairs
    count: 500
    speakers: {2: 1}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
faults:
  - {at: 2s, do: kill, node: "relay:0", for: 10s}
  - {at: 35s, do: kill, node: "mixer:0", for: 8s}
  - {at: 60s, do: drain, node: "relay:1", for: 10s}
