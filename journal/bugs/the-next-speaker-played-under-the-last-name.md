# A browser without signaling played a seat's next speaker under the last one's name

**Found by** a tester of [the fix for the opposite case](kicked-speaker-played-as-the-next.md).

**How it showed.** A page that had heard nothing of one speaker's kick and the next one's join played the new one in the old one's tile, for up to about 50 ms.

**Cause.** The page learned who was in a slot from `getContributingSources`, which tells only of frames that have been played.

**Fix.** Each slot's receivers have an encoded transform (`gate.js`), which drops a frame whose CSRC is not the speaker that signaling last gave for the slot. When it lets video through again, it asks the relay for a keyframe.
Another SSRC for each speaker would need a new SDP at each change of seats.

**Cost.** A worker for each seated page, through which every received frame passes. On 3 busy cores, mouth to ear was 490 to 500 ms at the median in two runs, against 475 in one without it, of which the links had 400. Its p99 was no worse.
A browser without `RTCRtpScriptTransform`, or a page that forbids workers from blobs, fails as `unsupported`, unless the application [accepts a speaker without the gate](../phones.md).

**Test.** `TestABrowserWithoutSignalingPlaysNobodyUnderAnothersName` in e2e. It used to count the looks at which the track was enabled, and showed the bug by chance. It now fails if one frame of the next speaker reaches a track.

**Role.** Clients.
