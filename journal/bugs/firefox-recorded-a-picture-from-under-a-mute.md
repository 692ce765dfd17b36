# Firefox put a picture from under a mute in the recording

**Found by** a tester of the clients.

**How it showed.** A guest was muted, turned their camera off, was unmuted, and turned it on again. In 5 rounds of 5 the recording then had, for 0.2 to 0.8 s, what the camera had seen under the mute. That took a source whose first frame is slow.

**Cause.** Under a mute our client only disabled the video track. Firefox's sender seems to keep the last frame as it was captured, and to open its next video with it.

**Fix.** Under a mute the sender has no video track. Then none of 5 rounds showed it.

**Cost.** After an unmute, video follows audio by up to 0.5 s in both browsers, where one of them mostly had both at once. Firefox may still open with an old frame, from before the client heard of the mute.

**What is left.** Between two peers in one page, Firefox repeated its last frame once a second while the next source had none. We gave the sender a black canvas before taking its track away.

|the black track stayed for|the repeated frame was|
|-|-|
|no black track|the old picture, in 2 of 2|
|no time|the old picture, in 2 of 2|
|100 ms|black, in 1 of 1|

That is not in the client. A wait there would hold up the sender's next change, such as a move between relays. To leave the black track on the sender, with its encodings inactive, needs no wait. It changes what every browser does at each move, and has not been tried.

**Test.** `TestAMutedSpeakersSenderIsGivenNoVideo` in e2e. `TestFirefoxOpensItsNextVideoWithNoEarlierPicture` is expected to fail.

**Role.** Relay.
