# FFmpeg over WHIP freezes on a lossy link if it sends few packets

**Found by** an independent test with other servers' common complaints.

**How it showed.** At 30 pictures a second with no sound, 1% loss left 13 to 50 of 150 pictures in the feed. With sound, 5% loss did no harm.

**Cause.** FFmpeg reads one datagram for each packet that it writes, and the relay sent it 63 a second: keepalives, and three copies of each NACK. Its socket stayed full, so NACKs came late or never.

**Not fixed, and not yet tried.** A trial with no keepalives and one copy gave 150 of 150. An encoder has no standby, so it needs no keepalives.

**Test.** `TestAnEncoderIsSentNoMoreDatagramsThanFFmpegReads`, which is expected to fail.

**Role.** Relay.
