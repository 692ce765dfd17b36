# A packet of speech that was lost just before a move did not reach the other speakers

**Found by** a tester of the speakers' path.

**How it showed.** A speaker's last audio packet to one relay was lost, and repaired 100 to 200 ms later. The feed had it, and no listener did.

**Cause.** By then the listeners' slots had gone over to the new stream, whose numbers followed the old one's newest. A slot knew only its present stream, so it passed on no repair of the old one at all.

**Fix.** A slot remembers the stream before a move, and forwards and retransmits its packets under their own numbers. At the move it keeps as many numbers free as packets fit between the two streams,
by the sender's clock or else by the capture times. That is none if nothing was lost. A gap of over four packets is taken for a pause, and closed up.

**Cost.** If the capture times of two relays differ by over 10 ms, or the speaker paused for under 100 ms, a number may stay unused. The listener then NACKs it in vain, and conceals a time that the timestamps
left open in any case. If they differ the other way, a number is lacking, and that packet is lost as before, as is a longer burst: that stays a known issue. Not measured with browsers.

**Test.** `TestAPacketThatIsLostJustBeforeAMoveIsRepaired` and `TestAMoveLeavesNoGapInASlotAndLosesNoneOfItsLastPackets` in internal/relay.
