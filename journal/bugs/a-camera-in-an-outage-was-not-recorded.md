# A camera that was turned on in an outage of control was not recorded

**Found by** a tester of the clients.

**How it showed.** A guest turned their camera on, or shared a screen, 2 s into an outage of 20 s. The host saw it at once. The recording had none of it until the outage was over.

**Cause.** The seat says that the video is off until `camera_on` can be written, and the mixer showed no video of such a seat.

**Fix.** While a mixer lacks the ledger, it takes video that had stopped for 1 s and comes back to have been turned on, and gives the client 15 s after the outage to say so. Video that a client has gone on sending after `video_off` stays out.

**That fix was a guess, and is gone.** It showed a client that sent on against its word, if its video stalled and came back in an outage. And the same packets and seats gave two recordings, by whether a mixer was there at the time.
A client can [say that its video stops](video-that-could-not-be-announced.md), and is then shown from its return, outage or not. One that does not say so has asked to be hidden until `camera_on` is written, so leaving it out is right.
To refuse a `video_off` that lacks the field would be as exact, but would break every client that omits it.

**Test.** `TestVideoThatIsOffIsShownOnlyOnceItIsSaidToBeOn`, `TestALateMixerShowsVideoFromTheSameWord` and `TestVideoThatHadStoppedIsRecordedFromItsReturn` in the mixer.

**Role.** Mixer.
