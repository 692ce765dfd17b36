# A failed join keeps the earlier client from freeing its seat

**Fixed:** [a seat now belongs to the client that has connected](../whose-seat.md). This is the report from before that.

**Found by** reading the code beside [a related fix](a-go-speaker-that-never-connected-freed-the-seat.md), and then shown on a real cell.

**How it shows.** A Go speaker is on air. A second client with its token joins, and never connects. The first one's `Leave` stops its media and returns nil, but the seat stays taken until its timeout.

**Cause.** The ledger gives a seat to the client that joined last. It refuses the earlier one's `leave` as `not_seated`, which is also the right answer after a real takeover.

**Options, none of them built.**
- `Leave` could join again and then leave, or control could accept the leave while a relay still hears that client. Neither can tell a client that has failed from one that is connecting, as at every ordinary change of device, and would take that one's seat.
- The failed client could hand the seat back, as [a WHIP encoder does](an-encoder-that-never-connected-freed-the-seat.md). That needs a new change in the API, and does not cover a client that dies.

**Test.** `TestAGoSpeakersLeaveFreesItsSeatAfterAnotherClientsFailedJoin` in e2e.

**No bug: RTMP.** An RTMP session seemed to send `leave` at an unpublish even if it had never reached a relay. It cannot. Only `Conn.Read` reports an unpublish, and a session first calls that after a relay has connected.

**Role.** Control.
