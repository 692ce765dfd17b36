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

An end dropped whatever was stamped within 1.3 s of its position. It now drops only what is *sure* to be from its last 1.4 s, and the relays hand in the rest. To hand in everything would end each room with an upload.

## What went wrong on the way

The first two runs with the cutoff held `kept`, and the next two broke it 8 and 2 times, mostly by a speaker's last few frames. We guessed at a slow commit, but no sync had taken over 128 ms.
A relay sends to mixers in batches, and forgot a stream that had ended before it sent the last batch. The old margin had hidden that.

## What is left

A relay that hears of an exit over 400 ms after its decision forwards frames that are not saved, and so does one that has lost its post. Those break `kept` if they are also over 1.5 s older than the request.
