# What if the members' own links are cut, or narrow?

**The rule.** A member resets its streams to a peer that answers again after a silence, and does not wait for TCP to try again. A leader whose link is too narrow hands over.

## A cut lasted twice as long for Raft

With all three control nodes cut off for 14 s (`outage-of-ledger.yaml`), nothing was announced for 27.2 s, which is past the 10 s
that recovery may take. A cut of 8 s cost 14.7. Those are the moments at which TCP tries again, as it doubles its pause from 0.2 s.

We had believed that etcd gives up a silent stream after 5 s. Its debug log showed that it never does: in 3.7.4 the dialer with
the timeouts is set as `Dial` on a transport that also has a `DialContext`, which wins. We cannot reach that transport.

| | |
|---|---|
| `TCP_USER_TIMEOUT` at the writer | The reset is lost in the cut, and the reader goes on waiting. |
| Start over, and found the ledger anew | It needs every member, and takes a second. |
| **Reset the streams of a peer that answers again** | Members ask each other's standing five times a second anyway. The reader redials at once. |

The 14 s now cost 15.1 and 15.2.

## A leader on a narrow link took 2.5 s to notice

`random-228.yaml` gives the leader 1 Mbit/s, which is less than the ledger needs. Nothing was announced for 3.4 s, and new viewers
waited 2.9 s for a picture, where 2 are promised. `narrow-leader.yaml` does that eight times over.

| | longest gap between announcements | longest stall | first picture, p99 | |
|---|---|---|---|---|
| as it was | 3.8 s | 1.6 s | 3.2 s | failed |
| If the handover fails, the leader resets its streams and falls silent. | 3.3 s | 0.9 s | 2.5 s | failed |
| And it times itself without waiting for answers, and goes by what the others last said. | 2.0, 2.1 s | none | 1.5, 1.4 s | passed twice |

Our first guess was the handover, which waits behind all that the link has not carried. That was the smaller part. Each of the
leader's three samples waited up to 500 ms for an answer, and so did the survey that was to name a successor.

We did not let an edge give a new viewer the last playlist that it had read. That would hide any such pause, but a playlist could then be
older than one that the same viewer had seen at another edge.

A first file, with five bad links of four kinds, passed before any of this, with a gap of 2.3 s. `harmless.yaml` and `degraded-badly.yaml` pass after it.
