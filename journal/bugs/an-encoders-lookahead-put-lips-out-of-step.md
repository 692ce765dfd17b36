# An encoder's lookahead put lips out of step

**How it showed.** With x264's lookahead and true sender reports, the feed's picture was over half a second behind its sound.

**Cause.** An encoder's tracks are each [placed by their arrivals](../encoders.md). The mixer ties them by the sender's clock only if that moves one by under 150 ms, since reports often lie.

**The options.** To mix the video at its true capture would make all of it late, and so leave it out. To delay the part is forbidden. What is left is to delay the sound.

**Fix** (`internal/rtc/capture/encoder.go`). The relay stamps an encoder's quicker track later, by what the reports show the slower one to lag, up to 4 s. A report says by its own arrival how long its track
is in the encoder, so it can be checked: that time must be plausible, must fit the other track's, and must not change from one report to the next. A first report counts only if one track is prompt.
A careless GStreamer pipeline, whose reports run at twice the rate, fails those checks, and is placed as before. With GStreamer and x264 on 4 and on 36 threads, the picture was then 40 to 127 ms behind, in eight runs.
Of 20 more on an overloaded machine, 18 were within 117 ms, and two were 570 ms behind, as was one earlier run. In those two GStreamer had missed its latency, and its reports ran at twice the rate from each track's last packet, which shows no lag at all.

Such audio is stamped after its arrival, so an exit would have cut its last seconds from the saved track as well. The trunk therefore says by about how much it was postponed.

**Cost.** The feed has a gap in the sound as long as the lag, once, when the first reports come. Until then the two are out of step. The other speakers get the sound at once, as before.
A sender whose reports are dated by the sending shows no lag, and gains nothing.

**Test.** `TestAnEncodersTracksArePutInStepByItsReports` and `TestAnEncodersWrongReportsDelayNothing` in internal/rtc/capture, and `TestAnEncoderWithLookaheadIsSeenWhenItIsHeard` on a cell.

**Role.** Relay.
