# Guests move to and from backstage, video is muted, and rehearsals end, while a relay, a mixer and the control leader die.
name: backstage
seed: 1
ramp: 5s
duration: 60s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 1}
rooms:
  - name: live
    count: 15
    speakers: {4: 1}
    link: {loss: 0.03, delay: 30ms, jitter: 15ms}
    odd_guests:
      - {rooms: 0.4, link: {loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms}}
    seat_ops: {join: 2, leave: 1, kick: 1, mute: 2, unmute: 4, stage: 15, racing: 0.2}
    viewers: {total: 30}
  - name: rehearsed
    count: 20
    speakers: {4: 1}
    rehearsal: 20s
    client: stock
    link: {loss: 0.01, delay: 30ms, jitter: 10ms}
    seat_ops: {mute: 2, unmute: 4, stage: 10, racing: 0.2}
    viewers: {total: 30}
faults:
  - {at: 10s, do: kill, node: "relay:busiest", for: 5s}
  - {at: 25s, do: kill, node: "mixer:busiest", for: 5s}
  - {at: 40s, do: kill, node: "control:leader", for: 5s}
