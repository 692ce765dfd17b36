# An audio packet across two parts could be in neither the feed nor a track

**How it showed.** `kept` broke three times in [`regions.yaml`](../regions-in-the-lab.md), for single audio frames, about 8 s after a mixer's death. Trunks were backed up, and mixers were being degraded.

**Cause.** A packet that runs over a part's end had its receipt from that part. So the offset passed it, and the head called it settled. Its rest is up to the next part, which may not play it:
a successor may cut before a lagging relay's replay has come, or lack the packet, and a feed may skip. We had [met this once](../an-exits-cutoff.md) at a mute, and mended only that case.
The mixer's own property test missed it because its oracle took any sample of a packet for the whole. With the lab's rule, 9 of its 12 seeds failed.

**Fix.** The part that lays a packet's last sample gives the receipt. Until then the packet is open, and holds its offset. The cursors gain a bit for each seat, which says that the last packet is whole so far, and the special case for a mute is gone.

| weighed | why not |
|---|---|
| Save each packet that runs over an end | Nearly every part would have a track for each speaker. |
| Take the receipt back in the next part | The relay may have let the packet go by then. |

**What is not shown.** That the three breaches were this is an inference: it is the only way that we found to lose one audio frame and nothing beside it. Five runs of the old build with 16 to 20 rooms, narrow trunks, cuts and up to 25 mixers' deaths lost no audio.
They found [a loss of video](a-successor-lacked-the-keyframe-of-late-video.md). A wrong guess was the replay's step of 8 s, which only matched the time.

**Cost.** One or two bytes in a head, and an offset that is up to one packet earlier.

**Test.** `TestAPacketAcrossATakeoverIsSavedIfTheReplayComesTooLateForItsRest`, `TestAPacketAcrossTheEdgeOfASkipIsSaved` and `TestAudioAcrossEitherEndOfAPartThatCouldNotBeEncodedIsSaved`.

**Role.** Mixer.
