# A burst dropped webhook events, and old posts followed the end

**Found by** independent tests of the API and of clients' histories.

**How it showed.** A receiver that accepted every post got 49 to 124 of 300 invitations. After a long `Retry-After`, an old event or a live state came after the end, under an id that was new to the receiver.

**Cause.** Events were only in the room's history of 64, and `state` replaced older ones. So one node could jump ahead while another slept out a pause with an older message in hand.

**Fix.** The transaction that changes the seats also puts its events in an outbox, and the one that records their delivery deletes them. No node skips an event, so a late post has an id that was accepted. No message is held through a pause, and a node that stands in keeps the room. Writing only the events that leave the history would be cheaper, but the writer no longer has their users.

**Cost.** With a webhook, one more key for each change, kept until it is delivered or the room is retired, which is at the latest an hour after its end. A first control node of the build before deletes no such keys, so a room that it retires in an upgrade leaves its own behind.

**Test.** `TestAReceiverFarBehindGetsEveryEventInOrder`.
