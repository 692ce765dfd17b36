# Does a quarantined frame reach anyone?

An independent check, made with only what clients are sent and can download: `TestNoQuarantinedFrameIsForwardedMixedOrInATrack` in e2e.

A guest at home and a guest at a far site go on sending through three mutes, over links of 120 ms. The mixer follows the first mute live. It is dead during
the second, and has that from a relay's replay. The third follows the primary's death. Stock clients that discard nothing listen at the primary, at the standby
and at the far relay, and one joins late. The test compares each frame's tag with those in the operator's download of the quarantine.

In 11 runs, ten of them five at a time on four cores, each guest had 98 to 172 frames in the quarantine.

| place | quarantined frames |
|---|---|
| a listener at the primary, the standby or the far relay, and one who joins late | none |
| the feed, live or from a replay | none |
| a whole track | 1 or 2, in two runs |

**No frame from off air was found anywhere.** The frames in a track were the far guest's audio from about 100 ms before the second mute was requested.
So they were on air, and were saved twice. The test allows that for the last second before a mute's request, and for no other frame.

**Not seen from outside.** The room's other relay does get the quarantined stream, by design, for its packet log. The test shows only that its listeners get none.
Kicks, backstage and real codecs were not tried.
