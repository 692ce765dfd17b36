# The studio took "Turn microphone off" for "on" while a device was opening

**Found by** an independent test of the pages.

**How it showed.** A speaker on air chose another microphone or camera, and pressed its off switch while that opened. The device came on, and the recording had their sound or picture.

**Cause.** A press inverted whether the track was live. The old track is stopped before the new one opens, and the label had not changed.

**Fix.** The label and the press go by one predicate, which stays true while a device that was on is being replaced. A camera that arrives after it was turned off is stopped. A press to turn a device off is never ignored as a second tap.
Redrawing the label as "on" meanwhile was not chosen: nobody could then turn off a device that is about to go on air.

**Cost.** None.

**Test.** `TestADeviceThatIsTurnedOffWhileItOpensStaysOff` in e2e.

**Role.** Clients.
