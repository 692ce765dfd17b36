# A backlog that a relay handed in lay at the end of its stall

**Found by** an independent check with stalled links.

**How it showed.** A link stalled for 12 s, and the mixer died, so the relay handed the backlog to a store. Its 12 s of video lay in about one second of the track, up to 11.7 s late. Its sound was 0.5 to 0.8 s late.

**Cause.** A relay dates a backlog by its arrival. A mixer corrected that by later packets, but a store saved the first dates.

**Fix.** Both now call [`track.Place`](../../internal/recording/track/place.go), which also gives the evidence for the packet's verdict. So a store refuses audio that later packets show to precede an unmute, as a mixer already did.
An upload holds 4 MB, which is about 12 s of one real camera, so the end of a backlog may be in the next one. The relay therefore adds the last packet of each flow from the next 12 MB, without payloads.
The same run now has none of 11,288 frames over 300 ms from its place.

**Rejected.** A reader of the track sees all packets, and could mend old recordings too. But it reads only 10 s ahead, in the order of the wrong dates, and a wrong date can also give a wrong verdict.

**Tests.** `TestABacklogThatIsHandedInLiesAtItsOwnTime` and `TestAnUploadThatEndsInsideABacklogNamesThePacketsThatFollow`.

**Role.** Store.
