# B-frames juddered in the feed

**How it showed.** A film that is bright for one second in two was bright for 12 or 13 of 15 frames, when an RTMP encoder sent it with B-frames. In a film whose frames are numbered,
the feed went 16, 18, 18, 19, 20, and after a mixer's death 14, 15, 20, 24. Without B-frames it went up by two each time. A WHIP encoder's video takes the same way.

**The cause.** The relay stamps such a frame with its time of decoding, and leaves it its own timestamp. The mixer moved each stamp to what the newest packet implies, going by the timestamps.
Whenever the newest was a P-frame, which is ahead of its turn, the others were placed up to 130 ms early.

**The fix.** Once a track's timestamps have stepped back as a B-frame's do, the mixer goes by the sender's times in the stamps. The numbered film is then within one frame, also after a mixer's and a relay's death.
Other tracks cost one comparison more for each packet.

**The test** is `TestBFramesArePlacedInTheOrderOfTheirDecoding`.

**Role.** Mixer.
