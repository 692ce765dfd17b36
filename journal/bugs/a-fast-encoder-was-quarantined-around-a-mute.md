# A fast encoder was quarantined for 30 s on each side of a mute

**Found by** an independent test of the speakers' media.

**How it showed.** An encoder's timestamps ran 5% fast on a good link. The quarantine got the first 28 s of its mute. After the unmute nobody heard it for 30 s, and 1.2 s were saved nowhere.

**Cause.** A track that gains on the clock may be draining a backlog, and the relay took every such backlog to be 30 s long. A fast clock gains for ever.

**Fix.** A backlog is no longer than the track's [lag](../two-witnesses.md#the-relays-evidence). A clock that is only fast has none.

**Cost.** A sender that began behind a queue, and drains it by under an eighth of real time, is now taken for a fast clock. That is the known limit of a delay that is there from the first frame.
On real programs the WHIP encoder now has nothing in the quarantine beyond 1 s from its edges. FFmpeg at 105% over RTMP is unheard for 6.1 s after its unmute, where it was for 33.3 s. Over WHIP, 2.2 s after its unmute are in neither the feed nor its track, where over 20 s were.

**Test.** `TestAnEncoderThatRunsFastIsMutedAndUnmutedLikeAnyOther` and `TestAnEncoderThatAnswersNoChecksIsHeardAfterAnOutageAndAnUnmute` in internal/relay.

**Role.** Relay.
