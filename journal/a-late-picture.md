# Why did a speaker seem to see nothing for 8 s?

**The rule.** A listener who comes back to a relay is resent nothing from before they left.

One run of `zombies.yaml`, with seed 411, had a speaker gap of 8.3 s, and broke no promise. We took it to belong to the time without a majority, whose hold was as long.
That run's record was not kept. The same seed with 60 rooms gave 8.5 s, in a run that was invalid because the lab lagged by 28 ms, and its record shows something else.

The gap began when a relay was cut off from its speakers. The listener moved to the standby and had pictures again within 0.5 s. But one picture had been on its way
when the cut fell. When they came back, 8 s later, the slot's numbers ran on, and showed a small hole. They asked for it, the relay still held it, and it followed
the last one that they had decoded there. So they played it, 8.6 s after its capture. The lab reads pictures in the order of their numbers, and took that for a gap.

| option | |
|---|---|
| The lab sorts pictures by when they were played. | The figure would be right, but a stale picture would still flash by. We left the lab as it is: it errs on the harsh side. |
| A listener does not ask for holes behind a silence. | They can't tell those from the opening of the new keyframe, and a browser asks anyway. |
| A slot that starts again after a break of over a second forgets what it sent before. | Kept. Sound did so already. |

`TestAListenerWhoComesBackIsResentNothingFromBeforeTheyLeft` fails without that. The next run, of 60 rooms again, was valid and passed, with a gap of 639 ms at the cut. Its
longest, 5.1 s, was in the time without a majority, and not between two pictures: so it was at one end of a time on air.

The first run also had a true gap of 2.1 s. A room was given a new standby just as the cut fell, and one speaker moved to the old one, which had let the room go.
That is within what the fault excuses, and we left it.
