# The lab took what was mixed after its restart for lost

**Found by** an independent run of 200 rooms whose mixer and relay died while the other two were starved. It broke `kept` 4,714 times.

**Cause.** A probe stops 19 s after the judged time. What a feed mixed later was rightly in no track, and the lab never looked for it in the feed.

**Fix.** After the restart, the lab reads each unfinished feed on from the replay playlist, until it ends or passes the time at which the probe stopped.
A frame counts by the same function as in the probe's parts, and never in a part that has a flaw. What cannot be read by the read-back's limit is lost, as before. `kept` has no new excuse.
The late parts count for `kept` alone, so `absent` does not judge them.

**Is speech lost?** Not in these runs, which had four cores. Each has the two deaths, at 5 and 30 s, and takes 92% of one survivor's core for 45 s.

| starved | rooms | seed | furthest behind | frames checked | lost | excused by the relay's death |
|---|---|---|---|---|---|---|
| relay | 100 | 5717 | 12 s | 308,289 | 0 | 0 |
| relay | 100 | 11 | 9 s | 316,527 | 0 | 2 |
| mixer, with the standby paused for 4 s | 80 | 5717 (invalid) | 41 s | 315,136 | 0 | 12 |
| the same | 80 | 11 | 37 s | 321,179 | 0 | 0 |

`kept` also held in two runs of `storm.yaml` with 330 rooms and no admission on those four cores, which fell 40 and 47 s behind.
So it did in five runs of its mixer's death at full size, on a host that took up to 40% of the cores. Those fell 17 to 40 s behind.

The first scenario needs seven cores, and was not run again. Its two breaches for video that was in a track and did not decode are not explained.

**Test.** `TestWhatIsAnnouncedAfterTheProbeHasStoppedIsReadToo` and `TestOnlyWholeFramesInFlawlessPartsCountAsMixedLate`.

**Role.** Tests.
