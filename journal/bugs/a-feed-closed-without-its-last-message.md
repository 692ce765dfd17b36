# A feed closed without its last message

**Found by** three independent tests: of saved data, of the edges, and of clients' histories.

**How it showed.** Nobody was speaking. A message and the room's end were acknowledged, and the relays and mixers were then down for 10 s. The replay ended without the message.

**Cause.** A feed had two ways to close. The one for a feed that is too far behind for its media did not look for unsent messages.

**Fix.** One condition, `Room.owesFeed`, covers media and messages. A feed that owes a message jumps to the present, and closes after the segment that has it.

**Cost.** Such a recording is one silent segment longer, and the message lies after the jump. Nothing else changes.

**Test.** `TestALastMessageIsInTheFeedThoughNoMixerRanForLong` in the mixer.

**Role.** Mixer.
