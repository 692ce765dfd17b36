# Firefox put a picture from under a mute in the recording

**Found by** a tester of the clients.

**How it showed.** A guest was muted, turned their camera off, was unmuted, and turned it on again. In 5 rounds of 5 the recording then had, for 0.2 to 0.8 s, what the camera had seen under the mute. That took a source whose first frame is slow.

**Cause.** Under a mute our client only disabled the video track. Firefox's sender seems to keep the last frame as it was captured, and to open its next video with it.

**Fix.** Under a mute the sender has no video track. Then none of 5 rounds showed it.

**Cost.** After an unmute, video follows audio by up to 0.5 s in both browsers, where one of them mostly had both at once. Firefox may still open with an old frame, from before the client heard of the mute.

**Test.** `TestAMutedSpeakersSenderIsGivenNoVideo` in e2e.

**Role.** Relay.
