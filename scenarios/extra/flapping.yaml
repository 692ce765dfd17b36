# Speakers whose packets are held for up to a second, so that they flap between their relays.
# It once had their first frames mixed half a second late: see journal/capture-times.md.
name: flapping
seed: 12
profile: thin
ramp: 5s
duration: 40s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: flapping
    count: 60
    speakers: {6: 1}
    talking: 0.5
    link: {loss: 0.1, burst: 6, delay: 30ms, jitter: 1200ms, outage: {every: 5s, for: 600ms}}
  - name: bursts
    count: 60
    speakers: {6: 1}
    talking: 0.5
    link: {loss: 0.3, burst: 12, delay: 60ms, jitter: 250ms, kbps: 250}
