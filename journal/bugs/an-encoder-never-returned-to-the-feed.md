# An encoder never returned to the feed

**Found by** independent tests of the edges and of encoders.

**How it showed.** After its source paused for 1.5 s, or its timestamps began again, an RTMP encoder stayed `late`. A jump of 60 s ended its stream as too fast.

**Cause.** The edge passed timestamps on as they came, so the relay saw a queue that never drained. The test for haste compared a timestamp with the first.

**Fix.** A `timeline` in internal/rtc/speaker splices out steps, with one shift for sound and picture. Samples that stay equally late for 2 s are moved up to the present.
A standing queue looks the same, so the edge's sender reports run ahead by as much, and the relay [judges an unmute by those](an-encoders-muted-backlog-was-saved.md). Haste is judged by the sum of the frames' durations.

**Not chosen.** To forget the lag would let a queue's muted speech out. An RTMP ping would rule out a queue in the link, but not one in the encoder.

**Cost.** After a pause that [no ping confirms](a-pause-delayed-every-later-unmute.md), each later unmute takes as much longer, by up to 30 s in all, and that speech is not saved. A queue that stands for 2 s and then drains at once has its backlog placed over what came just before.

**Test.** `TestAnEncoderIsOnTimeAgainAndNeverSeemsYoungerThanItIs` in internal/rtc/speaker, and `TestAJumpOfTheTimestampsIsNotHaste` in internal/rtmp/ingest.

**Role.** Relay.
