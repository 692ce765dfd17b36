# The run whose record the tests plant violations in. When the record's format changes, make it again with
#   bin/kitelab run internal/lab/check/testdata/sample.yaml --raw internal/lab/check/testdata
name: sample
seed: 1
ramp: 1s
duration: 36s
cluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}
rooms:
  - name: quiet
    count: 1
    speakers: {5: 1}
    talking: 0.9
    odd_guests:
      - {rooms: 1, link: {loss: 0.06, delay: 50ms}}
    viewers: {total: 3, arrive_over: 2s}
  - name: busy
    count: 1
    speakers: {3: 1}
    seat_ops: {join: 10, leave: 3, kick: 6, mute: 12, unmute: 12, racing: 0.2}
  - name: tunnel
    count: 1
    speakers: {2: 1}
    odd_guests:
      - {rooms: 1, link: {delay: 40ms, outage: {every: 12s, for: 1s}}}
