# What do mixers and stores do with media that they cannot date? They keep it apart

**The rule.** [`AirLog.Judge`](../internal/room/evidence.go) gives each packet one of three verdicts. An on-air packet goes to its speaker's track. An off-air packet is dropped.
Any other packet goes to the room's quarantine, which is one more kind of track in the same bundles and addenda. A packet that its relay has quarantined is never promoted to a track.

**The problem.** Mixers and stores had one test, "is it surely on air?", and destroyed all that failed it. So their 300 ms margin, a relay that had missed an unmute, and an interval that the seats had forgotten each lost speech.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| Where is the quarantine stored? | In the bundles of parts and addenda, as `feed.Quarantine`. It needed no new code for commits, erasure, recovery or S3. | Packs of its own would need all four again. |
| How does a summary list it? | In a field of its own. | With a flag in the span, a reader that ignores the flag would list it as a track. |
| Where is the room's option? | In the head's policy, because a store judges a hand-in long after the placement is gone. | The booking alone is deleted with the live room. |
| How far do an interval's outer edges reach? | 2 s, the worst disagreement of two clocks. A healthy relay drops muted media itself, so only faults meet this margin. | A narrower margin would let a wrong clock destroy speech. |
| And those of a video pause? | 300 ms. Many senders go on sending video through `video_off`, with no fault anywhere. | With 2 s, each such pause would put over 4 s of pictures on a disk. |
| Does quarantined video get its keyframe? | No. | The frames before an unmute are off air. Those before a mute can be 30 s of video for each mute. |

## A mixer may not know the whole log

A mixer learns of intervals from the seats, which keep only 11 revocations that the feed has passed. Its copy of the seats can also be behind the ledger by any time. So "this packet touches no interval that I know" proves nothing.

- **Quarantining all such packets** is safe, but [speech that could be dated](bugs/a-new-mixer-forgot-a-mute.md) would miss its track, and a relay that has missed a kick would fill the quarantine.
- **Reading the air log at each takeover** adds a read of unbounded size for each of 2,000 rooms, just when the ledger is busiest.
- **We chose to ask on demand.** The packet stays unsettled and holds its offset, and the mixer reads the room's seats, with the log if its own has a gap there. It has at most four such reads under way, and no feed waits for one.
  With no answer in a minute, the packet is quarantined. At the room's end it is left for the relay to hand in.

A packet that is on air, or near an edge that the mixer knows, or within a known pause, causes no read unless the mixer's log has a gap at its time.

## The air log's length

The ledger used to keep a room's last 10,000 changes. The quotas of the callers bound a room to about 164,000 returns to the air, so we meant simply to delete the trimming.
But an entry takes 225 bytes, so that log is 37 MB, and a pack holds 16. The archiver would have failed on that room for ever.
A live room now keeps its whole log. The copy in the catalog keeps the latest 5 MiB, which was 24,700 revocations in the test, and is marked as not whole.
The old trimming had a fault too: it dropped video pauses and kept the interval around them. A shortened log now takes all of such a speaker's video to be unverified.

## How much off-air media reaches a disk

These figures are from the relay's simulated cell, with a clean link and a sender that ignores a mute of 15 s. A stall of 10 s across the mute changed none of them by more than 50 ms.

| sender | after the mute, audio and video | before the unmute |
|---|---|---|
| a client, or WHIP with no stated delay | 120 and 80 ms | 340 ms |
| RTMP with a stated delay of 2 s | 2.16 and 2.12 s | 300 ms |

## Wrong guesses

- We let a quarantined stream's video keep its frames for a minute, as any other does for context. [The mixers' memory rose by 15%](runs/cost-of-the-quarantine.md) on `main.yaml`, and we take that for a cause. Those frames now go at their commit.
  One run each of 40 such rooms then had a live heap of 71 MB, against 67 MB at e6d77022. That is within the profile's sampling error, and the full run was not repeated for this change.
- Each packet has its own verdict, so a frame can lie partly in the track and partly in the quarantine, and whole in neither. We first had mixers and stores copy the on-air packets of such a frame.
  That still split a frame in 4 of 800 random shows, where the packets came seconds apart or the unverified one came first. The reader of the quarantine now borrows them from the track, and both writers lost that code.
- We took version 0 of the seats to be free for the quarantined stream. A stream keeps only 20 bits of the version, and asks have no quota, so version 1,048,576 would have put a speaker in the quarantine. That version now borrows another number.
- We first called a frame off air within any pause in the log. A log that may lack pauses holds made-up ones that hide all video, and those prove nothing.
