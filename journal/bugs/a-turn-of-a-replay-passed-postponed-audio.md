# A turn of a replay passed audio that was dated after its arrival (fixed)

**Found by** [an independent check](../audits/replays-and-succession.md) of the replay queue.

**How it showed.** In a test, an encoder's audio was dated 1 s after its arrival, as it is when its video is that slow. A late takeover's first turn then sent 0.9 s of it, and gave a watermark of 1.6 s.
A mixer that had committed that watermark and died before the second turn would have lost the rest. Video that lay behind such audio in a page would have missed the first part.

**Cause.** A watermark speaks of arrival, but a replay stopped at the first page that began with a later *capture* time. Replays from over 8 s back had always stopped so. The first turn of every late takeover now does too.

**Fix.** A page notes when its first record arrived, and a replay stops only at a page that is later by both times. A turn may so send up to one page more of each stream.

**Test.** `TestNoTurnOfAReplayPassesAPacketThatIsDatedAfterItsArrival`.

**Role.** Relay.
