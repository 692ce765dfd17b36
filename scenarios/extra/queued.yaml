# To be run by queued.sh, which makes queues of seconds between speakers and relays. Time limits then fail, and `content` must hold.
name: queued
seed: 17
profile: thin
ramp: 5s
duration: 60s
cluster: {control: 1, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: crowd
    count: 25
    speakers: {4: 1, 6: 1}
    talking: 0.5
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 10, leave: 8, mute: 4, unmute: 16}
faults:
  - {at: 20s, do: kill, node: "relay:0", for: 5s}
  - {at: 42s, do: kill, node: "relay:1", for: 5s}
