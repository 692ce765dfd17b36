# An exit that the mixer heard of late left a gap in the recording

**Found by** a tester of the feed.

**How it showed.** A guest was kicked within 2 s of a cut that took the room's mixer and relay from control. The mixer went on under the old seats, and all of that was refused. If the cut lasted over 47 s, the recording lacked
everybody's speech before the last 40 s.

**Cause.** A mixer keeps 47 s of input. The relays had the rest, but its aligner takes no packet that is older than those it has had. To start afresh would have lost the 47 s whenever the relays lack them.

**Fix.** A room that is sent back before its input composes with a second aligner, from a new subscription, as a successor would. The first aligner is kept, and takes over where its input begins.

**Cost.** Both aligners take memory meanwhile. The feed is live again only when the whole cut has been mixed.

**Test.** `TestARevocationThatTheMixerHearsOfLateCostsTheOthersNothing` and the two after it, in the mixer.

**Role.** Mixer.
