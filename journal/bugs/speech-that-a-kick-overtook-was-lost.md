# Speech that a kick or a leave overtook in a stalled link was lost

**Found by** a review of the documents, which admitted it.

**How it showed.** A guest whose link had stalled for 3 s was kicked. None of those seconds was saved, though the link then delivered them. So it was when another connection took the seat.

**Cause.** A relay forgot a connection's keys with its seat. The seat's on-air intervals went too, and so did stragglers that awaited their date.

**Fix** (`internal/relay/parting.go`). A connection that is behind when it is closed is *parted*. It keeps its keys, its addresses and a copy of its speaker's intervals for up to 30 s. Its packets can only become [stragglers](speech-that-a-mute-overtook-was-lost.md).
The lab's `kept` excused all that was delivered after a seat's end. It now does so only for a speaker who hangs up before their link has drained.

The first version sent such a connection nothing, and lost backlogs with an unmute in them: no round trip gave a lower bound. It now gets ICE checks and requests for reports. The second still went by an RTT that had waited in the stall, and let a room go that had only parted connections.

**Cost.** At most nine parted connections in a room, each under its rate limits and with up to 10 MiB. A guest whose link is up to date at the kick is forgotten at once. One who fakes a stall across it can add to the gap in their own track.

**Test.** `go test ./internal/relay -run StillHolds`.

**Role.** Relay.
