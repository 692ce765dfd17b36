# A mixer that was short of CPU for real rooms was never degraded

**Found by** a tester of the feed.

**How it showed.** Other programs took most of a mixer's core. Its one real room ran 9 s behind, and the recording left out 12 s, beside an idle mixer. No node logged anything.

**Cause.** A mixer's lateness was the time for which a part waited for a cutter. A real room never waits for one: its time goes in the codec.

**Fix.** Each room keeps a deficit: a part that takes longer than it lasts, from its packets' delivery to the end of its encoding, adds to it, and a quicker one pays it off. The mixer's
lateness is at least that of most of its real rooms, and of most of its synthetic ones. How far a feed is behind would not do, since a healthy mixer's feeds are behind after a takeover or a relay's stall.
A turn's first part is allowed 2 s. Admission's brake reads the same figure.

**Cost.** A mixer whose only real room outgrows its cores is degraded, and its other rooms move too. Not measured.

**Test.** `TestARealRoomLeavesAMixerThatIsShortOfCPU` in e2e, and `pace_test.go` in the mixer.

**Role.** Mixer.
