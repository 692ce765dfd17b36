# A cell is filled, and a busy host then takes 35% of every server's CPU for 30 s. That counts as an outage, so no safety
# clause may break in it, and every promise must hold again 10 s after. It needs 14 cores, and about 8 for the lab.
name: busy-host
seed: 22
ramp: 20s
duration: 70s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
cpus: {control: 1, relay: 1, mixer: 1, store: 1, edge: 1}
rooms:
  - name: talk
    count: 700
    may_be_refused: true
    speakers: {2: 1, 4: 2, 6: 3, 8: 2, 9: 2}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 1, leave: 0.5, kick: 0.5, mute: 1, unmute: 4, racing: 0.2}
    viewers: {total: 1500, zipf: 1.1, stay: 40s}
faults:
  - at: 8s
    do: starve
    node: ["control:0", "control:1", "control:2", "relay:0", "relay:1", "relay:2", "mixer:0", "mixer:1", "mixer:2",
           "store:0", "store:1", "store:2", "edge:0", "edge:1"]
    share: 0.35
    for: 30s
