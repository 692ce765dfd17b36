# How long moderation takes beside the commits of a full cell. Most rooms have one speaker, so that 32 cores hold it.
name: moderation-full-cell
seed: 4402
profile: thin
ramp: 35s
duration: 30s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: solo
    count: 3600
    speakers: {1: 1}
    link: {delay: 20ms}
  - name: moderated
    count: 400
    speakers: {4: 1}
    link: {delay: 20ms}
    seat_ops: {mute: 3, unmute: 6, moderate: 12}
