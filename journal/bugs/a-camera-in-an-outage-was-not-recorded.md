# A camera that was turned on in an outage of control was not recorded

**Found by** a tester of the clients.

**How it showed.** A guest turned their camera on, or shared a screen, 2 s into an outage of 20 s. The host saw it at once. The recording had none of it until the outage was over.

**Cause.** The seat says that the video is off until `camera_on` can be written, and the mixer showed no video of such a seat.

**Fix.** While a mixer lacks the ledger, it takes video that had stopped for 1 s and comes back to have been turned on, and gives the client 15 s after the outage to say so. Video that a client has gone on sending after `video_off` stays out.

**What is left.** A mixer that has the ledger, or mixes that time later, goes by the seats, unless the client [has said that its video stops](video-that-could-not-be-announced.md): [a known issue](../../docs/known-issues.md#video-that-is-turned-on-while-control-cannot-be-told-may-not-be-recorded).
To apply the rule always would show [video that is off](video-that-was-off-is-shown.md) after every stall of a client that goes on sending.

**Cost.** Such a client is shown if its video stalls and then comes back in an outage. A screen has no large tile until the seats say that it is one.

**Test.** `TestVideoThatIsOffIsShownOnlyIfItComesBackInAnOutage` in the mixer.
