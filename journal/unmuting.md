# Why did an unmute sometimes take 2.1 s to show?

`random-100.yaml` failed three runs of three, each time by one unmute that took 2.12 to 2.15 s. We kept no record of those runs, and
on the same code it then passed 4 runs, and 12 of its first 26 s: whether that speaker is unmuted at all hangs on a race. So we wrote
`scenarios/extra/unmutes.yaml`, which has 650 unmutes on links like that one. Ten took over 2 s, and the five that the report names
all look alike in the record. This is one:

| ms | |
|---|---|
| 0 | The unmute is asked for. |
| 20 | The speaker is told. |
| 34 | They capture a keyframe, which nobody ever plays. |
| 2,034 | They capture their regular keyframe, which is played. |
| 2,051 | The first keyframe request reaches them. |

Two things had to go wrong.

1. **The keyframe was too prompt.** A relay drops whatever may have been captured before it knew of the unmute, with 20 ms for the
   error of a capture time. On a link of 40 ms the news takes longer than that to come. On one of 5 or 10 ms it does not.
2. **The request for another was lost, and the next was 1.55 s later.** The one that came at 2,051 ms is the second.

We had also suspected the link's rebinds, but none of the five speakers rebound in time to matter. In `random-100` one may have: speaker 2 rebinds
450 ms after a race of a mute and an unmute, which is when the first request would be on its way. That would explain why it was always the same speaker. We did not catch it.

## The options

We did not narrow the relay's margin, since it is what keeps off the air what was said while muted.

| one run each of `unmutes.yaml` | p50 | p99 | most requests to a speaker in 3 s | |
|---|---|---|---|---|
| before | 150 ms | 2,107 ms | 2 | failed |
| the relay repeats a request that brings no keyframe in 300 ms and two round trips | 151 ms | 696 ms | 1 | passed |
| and the speaker takes their keyframe 50 ms after the unmute, the way of the news included | 167 ms | 438 ms | 0 | passed |

We kept both, and seed 2 then passed too, with a p99 of 273 ms. The first is all that a browser gets, since it makes keyframes only when asked. The second costs nothing on a link of 50 ms or more.

The repeat takes the place of the next request, so the primary still makes at most two in 3.1 s. If both are lost, the third comes
no later than it did. The standby has only one request in that time, and does not repeat it.

## What else we found

Requests were counted for each stream, and an unmute starts a new one. A browser that was unmuted every 0.7 s was asked each time, which
would break `calm`. The count now stays with the connection, so a third unmute within 3 s may wait for its picture.

## What the repeat broke

The [audit](audit.md) found two faults in it on its next run.

- A pair of requests from a relay that was about to die, and a pair from its heir, made four in 2.2 s. A new primary now keeps a standby's pace for 3 s.
- A request whose keyframe fell into a mute counted as lost, so both were spent in half a second and the next unmute waited 2.6 s. A new spell on
  air now takes the last request as answered, and a muted speaker is not asked.

What is left: a lost request, and then a mute and an unmute at once, can keep a browser's picture away for 2.6 s.
Our own browser client now opens an unmute with a keyframe, so that is left only to stock encoders.

## After a planned swap

A new primary's slow pace made an unmute wait 2.04 s (finding 13). It need be slow only if the last primary made two requests in a row, and in a planned swap that one is alive to say.
So it tells the time of its last such pair on the trunk, once for a room. We got two things wrong. The present peer need not be the last primary (15), and that one's word must outlast
its post, since a drain replaces it after 2 s (16). Four requests in 3 s were still possible if an old primary missed the swap and could not hear the new one, or restarted within 3 s.
So the rule [no longer asks who is the primary](the-third-request.md).
