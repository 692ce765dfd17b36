# FFmpeg over WHIP freezes on a lossy link if it sends few packets

**Found by** an independent test with other servers' common complaints.

**How it showed.** At 30 pictures a second with no sound, 1% loss left 13 to 50 of 150 pictures in the feed. With sound, 5% loss did no harm.

**Cause.** FFmpeg reads one datagram for each packet that it writes, and the relay sent it 63 a second: keepalives, and three copies of each NACK. Its socket stayed full, so NACKs came late or never.

**Fix.** For an offer from FFmpeg, the relay counts the datagrams that it sends against the frames that arrive, and so knows what is unread. It sends no keepalives. Reports, checks and NACKs of audio go only to an empty socket, and are otherwise dropped, as a lossy link might.
A NACK of video may go behind one unread datagram, and otherwise waits for the next packet. It has a datagram to itself, since FFmpeg skips one that holds two NACKs.
With FFmpeg 9 at 1% loss, the relay now sent 9 datagrams a second, and the feed had 150 of 150 pictures.

**Not chosen.** No keepalives and one copy of each NACK also gave 150 of 150, but any fixed rate is too high for some frame rate. To drop the keepalives of every sender without slots would make those fail over that have a standby.

**Test.** `TestAnEncoderIsSentNoMoreDatagramsThanFFmpegReads` in internal/relay. It counted datagrams a second. It now models the socket at 15 pictures a second and 5% loss, where 577 datagrams waited without the fix, and wants every picture.

**Role.** Relay.
