# Frames that only a cut-off relay took for on air were counted as lost

**Found by** [a run of 20,000 rooms](../runs/separate-machines.md#20000-rooms), in which 121 frames that another speaker had received were in no recording.
We read the shards' tallies, which list what each track and quarantine holds. The ledger's history and the nodes' logs were not saved, and nothing here was reproduced.

**Most were probably off air.** `kept` takes a listener's receipt as proof that a frame was on air. That fails if the relay has missed a revocation, and the lab cannot date the change either.

| frames | rooms | what the record shows | what we infer |
|---|---|---|---|
| 105 | talk-9171, talk-1838 | Their relay was the standby, and had forwarded the speaker all through a mute. Each loss begins within 0.2 s of the request for the unmute. That was first told or answered 5.4 and 10.4 s later, and the quarantine begins 1.2 and 1.9 s before then. | The frames are from before the unmute was decided, or just about then. The report names a run by its first frame, and the last 22 pictures are in the quarantine or the track. The lab begins an on-air interval at the request. |
| 12 | four of one relay's | The relay had lost eleven rooms, and went on serving their speakers. Their tracks end at 132.7 s, or 134 s in one room. The next 6 s are in the quarantine, and the last half second that was heard is nowhere. | Control freed the seats by `--seat-timeout`, since the rooms' new relays heard nobody. The frames are from after that. |
| 4 | talk-10146 | Two pairs of audio packets, each next to some that are in the track. No listener had them until 27 to 48 s after their capture. | Nothing. **They may be a real loss.** |

**For the timeout.** That cell's control nodes counted 146 freed seats. One of the eleven rooms refused a mute as `not seated` at 148.7 s, and it and two others are among the 13 whose histories have no valid order.
A store quarantines from 0.3 s before a revocation's position until 2 s after its cutoff, and for 3 s more if a packet has no lower bound. That makes about 6 s. The 104 breaches for frames of that machine that are only in the quarantine would have the same cause.

**Against it.** The timeout is a minute, so the rooms must have moved at about 73 s. The lab saw them move at 80 to 109 s, but it asked through the same queue.

**What is left.** If this is right, speakers who heard each other lost their seats, because neither they nor their relay could hear control for a minute. Only a room's present relays count as witnesses of a speaker.
The lab could tell such cases from losses if it read each room's history back after the run. The checker is unchanged, and would report these frames again.

**Wrong guess.** The frames seemed to be still waiting in a packet log. But in each of the first two rooms, later frames from the same relay were saved.

**Role.** Tests.
