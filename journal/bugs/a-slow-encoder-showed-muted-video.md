# A slow encoder showed video from before an unmute

**Found by** a tester of the feed.

**How it showed.** A sender went on through a mute, and a frame from before the unmute was in the feed. In a model, a browser that took 200 ms to encode did that. In a feed that was mixed from the archive, 50 to 100 ms sufficed.

**Cause.** Unless a sender's reports are exact, a frame's bounds rest on its arrival, and so count its time in the encoder as time before its capture. The relay let it into the new spell's stream.
A live mixer has a margin of 100 ms. One that came late did not know when the spell had begun, and had none.

**Fix.** The relay also dates a frame by the sender's last audio packet, by way of their sender reports, if that makes it over 40 ms older. The seats say when each spell began, so a late mixer has the same margin.

**What cannot be had.** Nothing bounds the encoder's time if a sender has no audio, or no reports that are dated by capture. So [an offer now states it](../an-unmute-fails-closed.md).
An encoder that takes 300 ms sends the same packets at the same times as a prompt one whose camera runs 300 ms later, so whatever keeps the first's frames out takes as much of the second's.
A margin of 400 ms for undated video was tried. It spared the feed an encoder of 300 ms, and one of 500 ms or 1 s still showed 67 and 533 ms from before the unmute.
A prompt encoder then lacked 467 ms after each unmute, where it lacks 133, and `TestASlowEncoderShowsNothingFromBeforeAnUnmute` allows 200. So it was taken back.

**Cost.** A field in the seats and in their exits, in format 4. A feed that is mixed late lacks the first 100 ms of each spell, as a live one does.

**Test.** `TestASlowEncoderShowsNothingFromBeforeAnUnmute` in align, and `TestARelayDatesVideoByItsAudioAtAnUnmute` in the relay.

**Role.** Mixer.
