# A WHIP offer that never connected turned another client's camera on

**Found by** an independent test of the clients.

**How it showed.** A guest's client sent video through `video_off`. An encoder with the same token posted an offer, and never connected. 234 of the first client's pictures were in the feed.

**Cause.** Control made `camera_on` and `mic_on` for the encoder as it answered the offer. An offer replaces a connection only after its handshake. RTMP's session had the same order.

**Fix** (`internal/control/takeover.go`). The seat's takeover notes which devices were left off. Every control node asks the relay whom it hears, and turns them on once that is the encoder. A switch that is made after the offer stands. RTMP's session makes its changes once it has a relay, and before it admits the encoder.

| weighed | why not |
|---|---|
| Switch back at the `DELETE` | The video is out by then, and no `DELETE` need come. |
| Switch at once if no relay hears another client | A stalled client would come back with its camera on. |
| Only the node that answered waits | Its death would leave the encoder's video hidden. |

**Cost.** A WHIP encoder that takes over a seat whose video is off may send its first keyframe before `camera_on`, and is then shown from its second.

**Test.** `TestAnOfferTurnsDevicesOnOnlyAfterItsHandshake`. `TestAClientThatWasReplacedCannotChangeTheSeat` and `TestWHIPTakesASeatOnlyWithASession` demanded the switch before any handshake, and now demand it after one. RTMP's order has no test of its own.

**Role.** Control.
