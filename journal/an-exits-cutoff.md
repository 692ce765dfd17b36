# An exit's cutoff

**The rule.** An exit names the room's two relays, and a time 400 ms after its decision. A track has all that reached those by then. A relay ends the stream when it hears of the exit.
Control acknowledges the exit only once each has confirmed that, or its clock has passed the cutoff. So nothing that is saved can have been captured after the acknowledgement, and no sender's timestamp has a say in it.

## The problem

A track ended 300 ms before the exit's position, which is as old as the relays' last heartbeats. Listeners hear a speaker until the relay learns of the exit. For a prompt speaker that gap is within the 1.5 s that `kept` excuses.
A frame that has queued for longer than that is not, and if its connection has met nothing but the queue, no stamp shows its age. `scenarios/extra/queued.sh 6` broke `kept` 70 and 91 times in two runs.

| option | why not |
|---|---|
| Trim by the middle or the lower bound of a stamp | A prompt frame from after a kick has the same stamp. |
| Trust old timestamps at the store | A sender could lie to a relay that has missed the kick. |
| Take the margin away | The relay still forwards while the exit is written. |
| Write down where each relay stopped | A second write for each exit, for which the mixer would have to wait. |
| **A cutoff in the future, which the acknowledgement may not overtake** | Kept. Control waited for the relays already, so only an exit whose relay is dead or dismissed waits longer. |

A relay used to confirm seats once its mirror had them. It now does so once its loop can read no more packets under the old ones.

An end dropped whatever was stamped within 1.3 s of its position. It now drops only what is *sure* to be from its last 1.4 s, and the relays hand in the rest. To hand in everything would end each room with an upload. [The mixer has since come to save it all](bugs/a-rooms-last-second-was-in-no-track.md).

## What went wrong on the way

The first two runs with the cutoff held `kept`, and the next two broke it 8 and 2 times, mostly by a speaker's last few frames. We guessed at a slow commit, but no sync had taken over 128 ms.
A relay sends to mixers in batches, and forgot a stream that had ended before it sent the last batch. The old margin had hidden that.

One frame was then lost that had most likely run over the end of the last part before a mute. It had a receipt, and its rest was in no part. An exit now saves the last audio that was mixed.

Three runs lost 23 to 27 stretches of a frame or two, all at the rooms' end. Such frames wait to be handed in, a log is written only after 1.6 s, and the lab kills every node as soon as the feeds have ended.
An operator may do the same. So a relay writes an ended room's log at once, if any recent packet may have been over 300 ms old.

| `queued.sh`, with 5 or 6 for its seed | breaches of `kept` in each run |
|---|---|
| Before | 70, 91 |
| The cutoff | 0, 0, 8, 2, 12 |
| And the last batch | 1, 0, 23, 0 |
| And the last audio | 27, 27, 0, 1, 0, 0 |
| And the write at the end (all with seed 6) | 0, 0, 0, 0 |

The single breach in the fourth row was a repair that was played 6 s late, 0.2 s before the end. Its cause was not proved.

## What is left

A relay that hears of an exit over 400 ms after its decision forwards frames that are not saved, and so does one that has lost its post. Those break `kept` if they are also over 1.5 s older than the request.
