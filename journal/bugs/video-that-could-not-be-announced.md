# Video that could not be announced was not recorded

**Found by** a tester of the clients, in what [an earlier fix](a-camera-in-an-outage-was-not-recorded.md) left.

**How it showed.** A guest who alone was cut off from control turned their camera on. The other speakers saw it, and the recording lacked it until `camera_on` was written. So it was after an outage in which the room had no mixer.

**Cause.** A mixer could not tell video that had been turned on from video that a client sends while it is off, which [must stay out](video-that-was-off-is-shown.md).

**Fix.** A page cannot tell its relay of the switch, but it can tell control beforehand. Our client's `video_off` says `stopped`: it sends no video while that is off. The seats keep that word, and every mixer shows whatever video was captured
from a second after it, live or later. A `camera_on` then ends the pause at that second. A `video_off` without the word withdraws it, and one with it adds nothing to a seat that is already off, since a feed that is behind may hold another client's video.

**Cost.** A field in the API, and one in the seats and their exits, in format 5. Video that is turned on and off again while control cannot be told is held for 3 s, like any that just stops.

**Test.** `TestVideoThatHadStoppedIsRecordedFromItsReturn` and the one after it in the mixer, and `TestChromiumsVideoIsRecordedThoughItCannotTellControl` and its twin for Firefox in `e2e`.

## What cannot be had

Take two clients that do not say `stopped`. One turns its video on and cannot reach control. The other sends video while it is off, as for a preview, and has nothing to say. Every node gets the same from both,
a part must be cut within seconds, and a saved one never changes. So either the first is left out or the second is shown, and we keep to the first.

**Role.** Mixer.
