# A stalled link's backlog was policed away

**Found by** three independent tests: of the media path, of the cell under faults, and of RTMP. A link held its packets for 8 s and then delivered them. 3.5 s of speech were saved nowhere, and the speaker was told that their frames were too short.

**Cause.** The limits on a connection, and its room's allowance, count by arrival and saved up only 1.5 s.

**Fix.** The buckets of incoming media keep what is unused for 30 s, which is as long as a connection outlasts a stall. A new connection has no such credit, and the limit on packets and bytes has it only after a silence.
The allowance excuses as many bytes as a connection's price came to while it was silent. Listeners still get at most 1.5 s of credit in audio frames.

| weighed | why not |
|---|---|
| Meter by capture time | A standby dates a stream's first packets by their arrival, and one fresh packet would forfeit the credit. |
| Credit from a room's first reading | We did so by mistake. That reading counts as 10 s, and hostile rooms cost 2.6 times their price. |

**Cost.** The rates are unchanged, but a speaker who has sent nothing for 30 s may send that much at once.
At first a link that trickles, and is never silent, was still policed. Packets that come over 500 ms late, or without bounds, now earn the same credit as a silence.

**Test.** `go test ./internal/relay -run LinkDelivers`.

**Role.** Relay.
