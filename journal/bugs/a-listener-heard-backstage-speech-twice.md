# Listeners heard a moment of speech twice if their relay heard late of `on_stage`

**Found by** a test of late news.

**How it showed.** A host who heard a guest backstage got the last 15 packets again when the news came.

**Cause.** The relay releases those packets into the guest's on-air stream, since the mixer and the other listeners lack them. The host's slot took that stream for a new source.

**Fix.** The streams of one connection share their sequence numbers, so a slot skips a held packet that it has passed already. That works at both relays, and changes nothing that is saved.
To release the packets to the track alone would have kept them from the feed.

**Cost.** One comparison for each forwarded audio packet.

**Test.** `TestAListenerHearsNothingTwiceWhenItsRelayHearsLateOfAGuestOnStage`.

**Role.** Relay.
