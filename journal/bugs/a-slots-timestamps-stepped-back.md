# A slot's timestamps stepped back after a stall

**Found by** an independent test of the media path. After a stall of 3 s and two moves, a listener's audio timestamps stepped back by 2.7 s.

**Cause.** The standby dated the backlog's first packet by its arrival, so the rest ran the slot ahead of the clock until the next stream began.

**Fix.** A slot runs at most 400 ms ahead. It leaves out the rest of a backlog, and takes the stream up anew. A new stream never starts before the slot's last timestamp.
To change the offset within a stream would change the bytes of a retransmission.

**Cost.** Listeners miss the backlog and up to 200 ms after it. The track has both. Each connection has its own slots, so the two relays' timestamps can still differ by that lead.

**Test.** `go test ./internal/relay -run SlotsTimestamps`.

**Role.** Relay.
