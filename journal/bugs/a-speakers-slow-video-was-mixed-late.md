# A speaker's slow video encoder put their picture out of step

**Found by** an independent test of the core.

**How it showed.** A speaker on a perfect link took 200 to 900 ms to encode each picture, and sent true sender reports apart from their receiver reports. Every picture was mixed and saved that much behind the sound.

**Cause.** Without exact reports, video is dated by its arrival. The mixer corrects that by the audio only up to 150 ms, and the relay compared the two tracks only for broadcast encoders.

**Fix.** It compares them for every sender. If both tracks' reports agree that the video is behind, a speaker's video is dated by its reports, up to the offer's `encoding_ms`. What is on air is judged as before.
The same case then had all pictures within 32 ms, also in real rooms.

**Not chosen.** The mixer could believe the audio further. But a report that pion writes while its audio lags would then backdate prompt video.

**Cost.** Pictures that take over about 0.5 s are now late, and so only in the track, as with exact reports. Until both tracks have had a report, nothing shows the delay. Some comparisons for each frame, which were not timed.

**Test.** `TestASpeakersSlowVideoIsDatedByItsCapture`.

**Role.** Relay.
