# Drawn by `kitelab random --seed 1334`. A failover was charged for a join: see journal/corrections-to-the-lab.md.
name: random-1334
seed: 1334
profile: standard
ramp: 5s
duration: 45s
cluster: {control: 3, relay: 2, mixer: 1, store: 4, edge: 3}
zones: 3
rooms:
  - name: group-0
    count: 4
    speakers: {4: 1}
    talking: 0.25
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 400}}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}}
  - name: group-1
    count: 3
    speakers: {3: 2, 9: 1}
    talking: 0.25
    lifetime: 10s
    place: {relay: 1, mixer: 0}
    link: {loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 1, unmute: 5, racing: 0.3}
    viewers: {total: 30, zipf: 1.1, stay: 0s, arrive_over: 3s, link: {}}
faults:
  - {at: 4s, do: cut, node: "relay:busiest", one_way: false, for: 2s}
  - {at: 13s, do: kill, node: ["edge:busiest", "control:any"], for: 5s}
  - {at: 24s, do: kill, node: "control:busiest", for: 0.5s}
  - {at: 35s, do: slow_disk, node: "control:any", by: 2s, for: 2s}
