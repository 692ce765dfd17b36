# Does a checker that knows only the documents agree with the lab?

The lab shares its speaker, its media and its reading of the promises with the system, so it could share a mistake too.
[The audit](../audit/README.md) was written from the documents alone, with clients and checks of its own. Its README lists
each promise, and how it is checked or why it is not.

## How it sees

The lab reads who is in a frame from the stamps that the mixer writes. The audit believes nothing that the feed says of
itself. Each guest hums a tone, the host's tone tells the time, ffmpeg decodes the recording, and a filter listens to each
frame. The price is that in the feed it judges sound only.

It starts the nodes itself, because `kiteline up` would restart one before its disk could be damaged. Its cuts leave clients
able to reach the node, since that is when a node could answer from the past.

## What it found

| | the documents said | the cell did | now |
|---|---|---|---|
| 1 | A guest cannot undo the host's mute. | A muted guest left, joined again, and was on the air. Found by hand, while learning the API. | The mute outlasts leaving. |
| 2 | A refusal has a code, and only `unavailable` leaves the outcome open. | A control node that was starting answered 503 in plain text. A client that follows the documents takes that for a refusal, though an earlier try may have made the change. | It answers `unavailable` (08f7b02). |
| 3 | A recording can be deleted from half a minute after its end. | It refused at 31 s. A restart of control begins the half minute again. | The document says so. |
| 4 | A relay's or a mixer's fault excuses frames from 500 ms before it. | A relay and a mixer were paused, and the leader killed, at one instant. One room's feed lacks 1.2 s of everyone's sound, from 950 ms before. One guest fell to 120 of 127 frames, under the floor of 95%. We think that only those two nodes held what was not yet committed. | [The standby keeps the sound](relay-and-mixer-together.md). The check is unchanged. |
| 5 | One key gets one answer. | It got two, since [a room forgot answers too soon](one-answer.md). | None is forgotten within its life (2d5cced). |
| 6 | An old key cannot open a recording's room again. | Once the recording had been deleted, the key opened a room with the same id. Found by hand. | [A deleted recording leaves a mark](catalog.md) (fadf59f). |
| 7 | A room remembers every answer for a minute. | It forgot them half a minute after its end. Found by hand. | [They outlast its state](one-answer.md#two-more-that-the-audit-found) (fadf59f). |
| 8 | Both tries get the same answer, a refusal too, and `at_capacity` means that nothing was opened. | A later try under a refused key opened a room that nobody knew of. Suspected from the code, and then shown. | The refusal is recorded (fadf59f). |

The audit had passed a cell with findings 6 to 8, for it asked little of a room after its end, and never tried an opening twice. So it
now has brief rooms, and five checks of them. To see that those can fail, we ran them on the commit before the fix.

No run lost or changed a part, broke the numbers, let a silenced guest into the feed, or stalled a viewer outside an outage.

### With pictures

Its speakers now send pictures too, and every third unmute follows eight others, half a second apart. The first such run, seed 61 on f2391db, broke
two promises. Both come from repeating a keyframe request early (a0879ae).

| | the documents said | the cell did |
|---|---|---|
| 9 | No speaker gets more than three keyframe requests in 3 s. | One got four in 2.16 s: a pair 0.6 s apart, as its relay was cut off, and another pair a second later. Each relay counts only its own. In virtual time it takes just one slow keyframe after a failover: requests come at 0, 1.55, 2.10 and 2.57 s, and without the early repeat the last is at 3.66. |
| 10 | An unmute shows within 2 s at p99. | It took up to 2.06 s, after a flurry. A request whose keyframe fell into a mute counts as lost, so two are spent in half a second, and the next is 2.6 s away. The picture came with the camera's own keyframe. Ours makes one every 2.04 s, and none for an unmute, so it is a little harder than the lab's. A browser makes none unasked. |

### By reading

| | the documents said | the cell did |
|---|---|---|
| 11 | A mixer's death holds a feed for 3 s at most. | Since 28b3d04, control moves no room while it thinks that no mixer can save. With two stores cut from control alone, the mixers save as ever, and control thinks that they cannot. A mixer that was killed then kept its rooms, whose viewers stalled for 14.7 s. At 511cfa1 the same scenario passed with no stall. |

All three are fixed in f737c81: [9 and 10](keyframe-requests.md) at the relay, and 11 by going by the mixers' own word on which stores they reach (`blind.yaml`).

### With scenarios of our own

At e8aa60b we also aimed the lab at what had changed lately, with 24 to 40 standard rooms.

| | the documents said | the cell did |
|---|---|---|
| 12 | A drain or an undoing excuses nothing, and a planned move loses nothing. | A speaker who is moved between relays just after an unmute is missing from the feed, sound and picture, until 600 ms after they were first mixed. One fell to 86% of their sound, and another to 93%. The mixer's `admits` takes another stream only once the last one's stretch is 600 ms old, even where the sender's clock shows the order. Sound may take the picture's word, but after an unmute both stretches are new. The rule dates from 94c1035, and by reading a join meets it too. |

| scenario | result |
|---|---|
| A standby is degraded, and then the primary killed | Failed: 560 ms of one speaker's sound, while rooms were evened out after the restart. We kept no whole record, so that this is finding 12 is inferred from the times. |
| The same again, only to get a record | Passed, which clears nothing. |
| The same with 40 rooms and more joins | Invalid: the lab lagged 31 ms, beside another run and the audit. |
| Joins race four drains | Passed. |
| Relays are killed and paused, with jitter, narrow links and wrong clocks | Passed. |
| Unmutes race four drains (`unmutes-and-drains.yaml`) | Failed: finding 12. The record has three such gaps, of 180 to 320 ms, and each begins at a move. |

### With a stricter `unmuted`

Seed 72 at e8aa60b failed. The old check passes the same record, since a control node that did not lead had been wiped 3 s before.

| | the documents said | the cell did |
|---|---|---|
| 13 | An unmute shows within 2 s at p99, and a drain excuses nothing. | One took 2.04 s. A drain had swapped the room's relays at 128.57 s, during a flurry. The new primary asked for a keyframe at 128.97, and the answer fell into the mute that ended at 129.03. It then kept a standby's pace, which is the fix of finding 9, and could not ask again until 131.67. The picture came with the camera's own keyframe. A browser would have waited about 2.7 s. |

It was one wait in exactly 100, and the audit's p99 of 100 is the longest. By nearest rank it would have held. We left the check as it is.

### By reading their fixes

Finding 12 was fixed in e8488ca, and 13 in c559b5a. Each fix broke something else. We showed both on c559b5a in virtual time, with the packages' own
rigs, and saw neither with the old rule put back. No run of the audit met them.

| | the documents said | the cell did |
|---|---|---|
| 14 | No speaker's frames repeat or run backward. | They do if a sender's clock steps back at a move, by more than a packet and no whole number of them. We tried up to 163 ms. The bearing places the new stream's unsure packets by that clock, so the two witnesses of `concurs` are one, and always agree. The mixer takes the new stream, and then goes back to the old one's tail. After a step of 97 ms, sound went from packet 202 to 198. A sure relay that is early by about the step does the same. |
| 15 | No speaker gets more than three keyframe requests in 3 s. | A new primary asks its present peer whether it has insisted, and that need not be the last primary. One asked twice and died. Its standby asked once, was promoted, and 1.1 s later was given a new standby, which had nothing to tell. Requests came at 0.05, 0.52, 1.05 and 2.76 s. Also, if the old primary has not heard of a swap and the speaker goes back to it, each asks twice: four came in 1.47 s. |

### After the fixes of 14 and 15

Both were addressed in 65ce940. The sequences above now pass, and each new test fails with the old rule put back. But seed 72 failed on 65ce940,
and it is the system that was wrong. We showed the rest in virtual time, on that code and with the old rules.

| | the documents said | the cell did |
|---|---|---|
| 16 | An unmute shows within 2 s at p99, and a drain excuses nothing. | One of 99 took 2.03 s, so finding 13 is partly back. A drain swapped the room's relays at 128.46 s, during a flurry. The new primary asked at 129.46, and the answer fell into the mute that ended at 129.52. It could have asked again at 131.01. But at 130.63 the drained relay was replaced as standby, as it is in every drain, 2 s after the swap. `paired` is then later than `promoted`, so the primary forgets what the old one had told it, and keeps a standby's pace until 3.1 s after the swap. The picture came with the camera's own keyframe. In virtual time the second request comes 3.15 s after the swap, and with c559b5a's rule 2.61. |
| 17 | A planned move loses nothing. | The fix of 14 gives back a little of 12. A speaker who moves just after an unmute, and is back within 500 ms, loses up to 420 ms of sound, and their pictures. That takes a silence of each relay in turn. One who moves only once loses up to 120 ms if their packets take 250 ms, and nothing at 150. With c559b5a's rule neither loses any. |
| 18 | A new viewer has a picture within 2 s. | Since 47da469 a playlist waits for its parts, and does not say that they failed. An edge that has just lost the stores answers 200 after 1.5 s, where it took 1 ms. If every fetch takes 800 ms, so does every new playlist, which is past a player's patience. Such a viewer was late before too, and no wrong bytes are served. |

What is left of 14: sound still runs backward, from packet 202 to 198, if the sender's clock steps back at a move and the speaker returns to the first
relay within 500 ms. The old stream is then the one that runs on. After a stay of 700 ms it does not.

What is left of 15: if the old primary has missed a swap and cannot hear the new one either, as in a cut, a speaker who goes there and back
still gets four requests in 1.47 s. And a primary that restarts within 3 s, and is still the room's standby, speaks for requests that it has forgotten: four came in 2.62 s.

999335a addresses most of 16, and what was left of 14. 17, 18 and the rest of 15 stand. 56da74f has since [addressed 18](first-picture.md).

### After the tally, the stays and the long round trip

We read b64c15b to 26abb2d for the relay and the mixer, and ran the same sweeps on both in virtual time. We found no way to a fourth request, so 15 and 16 stand as fixed.
Of 280 short trips after an unmute, 168 lost sound and now none does. If the new relay is unsure for its first 400 ms, 88 still do, so a part of 17 is left.
Three things are worse than they were. No run of the audit met them.

| | the documents said | the cell did |
|---|---|---|
| 19 | An unmute shows within 2 s at p99, and always within 5 s. | In a room without a standby, a lost keyframe request may not be repeated for 3.1 s. The tally takes any 300 ms without a packet for a visit to the other relay, and there is none to say otherwise. A silent thin speaker has such a gap at each lost picture. With 5% loss and keyframes only on request, 24 of 1,000 unmutes took over 2 s, where 2 did. The p99 went from 1.87 to 4.07 s, and the worst passed 5 s. With a keyframe every 2 s, as in the lab, 3 were late where 1 was. With a standby it is 5 and 2, and the standard profile is unchanged. |
| 20 | Only a speaker whose round trips are all over 250 ms comes late into the feed. | So does one who echoes once a second, as a browser does, on a link with jitter. With 45 ms of it, the last unsure packet comes after 3.5 s at the median, where it was 1.5. On the worst poor link it is about 6 s, where it was 1.5. The first is the price of asking for four quick echoes (d65b979), and the second of that and `longTrip` together. A good link is no slower. This is a model of a browser, and we ran no real one. |
| 21 | An upgrade is unseen, between builds that have not changed their formats. | 907cb72 changed one and does not say so. The cursors in a room's head gained a field, and the head's version is the same. A new mixer that takes a live room from an older one reads an RTP time as the end of the host's last sound. The host was then silent for all the 20 s that we played. |

A sender without reports, who moves before their first picture is mixed, also loses about 430 ms of sound where they lost 160.

No existing test in those packages was weakened. The new sweep of order keeps a relay's error to 190 ms, though 300 is allowed. At 290 ms, 11 of its 6,720 trips run backward, and 159 did.
We also read [the change for a packet cut in two](corrections-to-the-lab.md#a-packet-cut-in-two). It forgives only samples that the text does not count.

### After the wait for a feed that stands still

We read 8fedb6a to 5d77e24, and tried the edge and the relay in virtual time. The edge's changes only delay or refuse a playlist, so nothing in them can change a byte, a number or a seat.
Both findings are of `live`, and no run of the audit met them.

| | the documents said | the cell did |
|---|---|---|
| 22 | A new viewer has a picture within 2 s. The wait can make it late only if an edge has died in the same two seconds. | An edge that is cut from its viewers alone is never judged down, so it does the same for as long as the cut lasts. A viewer outwaits two good edges, 750 ms each, and then draws that one. With three edges and a legal pause of 2.5, 3 and 5 s, 2, 3 and 3 viewers of about 300 were late, at 2.14, 2.27 and 2.70 s. Without the wait none was. With every edge in reach none is, even if fetches take 500 ms. |
| 23 | Only an outage that nobody reports leaves its newcomers behind for over 20 s. | So does a reported one, if any edge or mixer is down, for then nobody waits. A node's record is never removed, so one that was drained for good ends the wait for the cell's life. With one such edge, the sweep's outages of 5.5 to 8 s left 40 viewers behind for up to 21.8 s, in 5 cases of 36. Without it there is none. |

| finding | at 5d77e24 |
|---|---|
| 19 | **Fixed in a room that never had a standby. It stands in one that has lost it**, as in a cell of two relays with one down, since `paired` is never cleared. In the new test's steps, the second request comes 0.95 s after the unmute in the first room, and 3.58 s after in the second. |
| 20 | **Addressed, and not measured again.** Steady frames may now spread over 80 ms, which takes in the 45 ms of the finding. The change has no test, and `docs/design/mixer.md` states what is left on a poor link. |
| 21 | **Fixed.** The new field follows the old ones, so builds from before 907cb72 and this one read each other. Those from 907cb72 until 112de12 agree with neither. The test shortens this build's own bytes, so it would not notice another field in the middle. |

8faf7a1 ends 23 a minute after the node's death. Within that minute it stands, and so does 22: any wait that is long enough to learn of an outage outlasts a player's patience. Only a mixer that
dropped a second of the recording in every outage of over 5 s would need no wait, and we would rather keep the second.

For the rest of 19 we had a relay count as alone 8 s after it lost its peer. The sweep of moves and swaps then found four requests in 990 ms, for a speaker who never hears of the change keeps visiting the
old standby. So we took that out again. A limit of three requests is promised always, and 2 s for an unmute only at p99.

### After the stale complaint and the minute

We read 3864a7b to 70385f7, and tried control and the edge in virtual time, with the old code and the new. Two things are worse than they were. Neither can change a byte, a number or a seat,
and no run of the audit met them.

| | the documents said | the cell did |
|---|---|---|
| 24 | A mixer that cannot reach a room's relay loses the room only if another mixer can reach it. | It may lose it to one that cannot. `cutOff` forgives the heir's complaint too, until the heir's first beat past the 300 ms, and the mixers beat out of step. With one relay, away for 0.6 to 1.6 s, and two mixers that both still complain 450 ms after its return, one lost all its rooms in 12 of 50 restarts, and in 6 of 50 returns with no restart. Before, it never did. After a restart that is the move which cost `random-921.yaml` its pictures; we counted only the moves. With no forgiveness for the heir, in `rescueMixer` and `moveMixer`, none moved, and the tests of cut-off mixers passed. |
| 25 | A new viewer has a picture within 2 s. With an edge that does not answer, it can take 2.7 s. | 8faf7a1 widens 22 to any edge that has been dead for a minute, since the scenarios' viewers go on drawing it. With one such edge of two, and a legal pause of 2, 2.5 and 3 s, 8, 16 and 19 viewers of 301 were late. With one of three, and a pause of 2.5, 3 and 4 s, 6, 10 and 10 were, at up to 2.16, 3.00 and **3.45 s**. Before, and in the first minute, none was. A mixer's death still ends the wait, so the pause must have another cause. |

"No room changes mixer for balance while its relay is away" holds once the relay has been silent for 450 ms. Before that one room of 40 moved, where five or six did in all. A mixer that is drained still gives
up its rooms then, as it did.

We found no harm in the slot's three free numbers. What was captured in a mute enters no stream, so it cannot be resent into them. The new tests of control, the edge, the relay and `firstPicture` each fail without their fix.

Both have since been fixed. An heir gets no benefit of the doubt, and a dead edge ends the wait however long ago it died. So 23 stands for edges.

### After the fixes of 24 and 25

We read 1334d5b to a1a48f6, and tried control, the edge and the relay in virtual time. We found nothing new that breaks a promise.

| | at a1a48f6 |
|---|---|
| 24 | **Fixed.** No room moved in 500 returns of the relay, with and without a restart. A mixer that is drained while the only relay is away still gives up its rooms. |
| 25 | **Fixed.** With an edge that has been dead for 4 s or for 65, and pauses of 1.5 to 5 s, no first picture was late. |
| 23 | **Back for edges, and for good.** An edge that is drained and taken away is judged down, and its record is never removed. From then on nobody waits, though no balancer sends viewers to it. With one such edge, outages of 5.5 to 8 s left 40 viewers behind for up to 21.8 s, in 5 cases of 36, and none without it. [The promises](../docs/reference/promises.md) say so. Only starting an edge of that name ends it. |
| 22 | **Stands**, by reading, for an edge that is cut from its viewers alone. |

A slot's first three numbers now go twice. We lost a speaker's first 40 ms on the way up, and a fifth of the packets on the way down. The first packet then went missing in 3 rooms of 300, and in 15 before.
The copy has the same bytes, so no nonce is used for others, and no listener handed it up twice. The lab counts it as repair; the relay's counters leave it out. By reading, a listener who joins
in mid-speech also gets three packets twice in each slot. The change has since been given a test.

### After the second that is left out

We read the fixes of 22, 23 and `random-1406.yaml` twice, each time with the old code and the new in virtual time. [Newcomers](outages.md#a-viewer-who-arrives-in-a-pause) and [limping nodes](health.md#a-narrow-link) have the figures.

| | at | the fix had made this worse | now |
|---|---|---|---|
| 26 | 0b4c1d7 | A pause of 1.4 to 2 s left newcomers over 4 s behind. At b4fd776 one of 2.1 or 2.2 s still did. | They wait it out. |
| 27 | 0b4c1d7 | Several relays that lagged spoiled the reserve, and piled work on the rest. | Only one can lag. |
| 28 | 0b4c1d7 | A late answer to a commit caused a skip in a legal failover. | A lapse ends when the commit is sent. |
| 29 | 0b4c1d7 | A takeover between the first commit and the skip loses the skip: 52 viewers of about 180 were late, until 21.8 s. | **It stands.** It takes two faults, the second in a window of under a second. |
| 30 | b4fd776 | An outage of the ledger was counted short, and not at all just after a takeover. | The try that applied counts. |
| 31 | b4fd776 | A save of 4.85 to 4.95 s skips a second, though it holds viewers for under 3 s. | **It stands.** We know of no fault that holds a save so long and is no outage. |

Of 22, a cell of two edges keeps a part: with one dead and not yet judged, 4 to 6 first pictures took 2.26 s, where 16 to 25 had been late.

The first reading also found a test that had been replaced with a weaker one, and the second that its replacement stopped at 2 s, where the old one went to 2.2. It now does too.

### After the try that applied

We read 1507217 and 1789423, and ran them beside 05ed85a in virtual time. No takeover, and no late answer, that held viewers for under 3 s caused a skip.

| | at 1789423 |
|---|---|
| 26 | **Fixed** up to 2.2 s. A pause of 2.3 to 2.6 s, which 05ed85a waited out too, leaves 38 to 48 newcomers of 134 about 5 s behind. It also stalls some who were watching. |
| 30 | **Stands in part.** A try counts from when it began, and the ledger's client holds one for up to 2 s. We paused two real members twice. Once the try that applied began after they woke, and once 0.87 s before. When it begins before, outages of 5.4 to 5.6 s skip nothing, and leave up to 12 viewers of 342 late, until 21.4 s. If the next commit takes 0.6 s it is 65 of 366, and after a takeover, at 6.4 s, 108 of 378. At 05ed85a those were 16, 28 and none. Counted to when the try applied, nobody is late. |
| 31 | **Narrower.** Only a pause of 5.0 s now skips with a hold of under 3 s, and 4.95 s does not. |
| 22 | With one of two edges dead and not yet judged, 12 first pictures take 2.26 s. The 4 to 6 above are from before the wait grew. |
| 32 | **New: a room can swap relays for ever.** One beat that lags starts a swap, and one that does not lets the room be evened back. If a relay lags only while it has a room, one room changes relay 14 times in two minutes, and each return is to the narrow link. At 05ed85a none moved. We did not measure what speakers lose by it. |
| 33 | **New, and small.** A relay that lags hands its rooms even to a standby that no mixer can reach. Evening out does not look either. |

A relay that lags all the time moves each room once, and the fullest heir of a dead relay has as many as at 05ed85a. Its rooms leave only until the standbys are a quarter full:
with two relays and a cell that is 15% full, 5 of its 12 stay.

We tried 30 once in a real cell, with 600 viewers, a dead edge, and outages of the ledger of 5.0, 5.3 and 5.5 s. It passed, as did 05ed85a. So far only the model shows it.

### After the lag that lasts

We read 62fc3c4, and ran it beside 05ed85a in virtual time, and its control beside 1789423 too. All these figures are the model's.

| | at 62fc3c4 |
|---|---|
| 30 | **Fixed, unless an answer is lost.** After outages of the ledger of 5.4 to 5.6 s, or of 6.2 and 6.4 s with a takeover, nobody is late. If the commit applies and its answer is lost, it is as before: 108 of 378 at worst, until 21.2 s, where 05ed85a had none. The promises say so. An outage of 5.1 s skips nothing, and leaves 2 of 326 late, until 20.1 s. At 05ed85a it was 5. |
| 28 | **Back in part.** An answer that is late, and not lost, counts again, for up to the 2 s that a try may take. A takeover of 3.5 s, whose first commit is answered 1.9 s late, skips a second, though it holds viewers for 1.3 s. So do 4.4 s and 1 s, and 5.0 s and 0.3 s. At 05ed85a none skipped. It takes a slow takeover and a slow answer: either alone skips nothing. |
| 32 | **Slowed, and not ended.** One late beat moves no room. If a relay lags only while it has rooms, they come back each minute: a cell of 6 or 12 rooms makes 4 to 10 moves in two minutes, where 1789423 made 28 to 37, and 05ed85a none. |
| 33 | **Fixed**, for a lag and for evening out. A drain still hands rooms to such a standby, as it did at 05ed85a. |
| 34 | **New: a lag that is remembered hides a real one.** Only one relay may lag, and the first keeps that place for a minute. One relay's beats were slow for 600 ms, and its rooms went to the others. Ten seconds later another's link was narrow, and it kept all that it had until the minute was over: 12 rooms of 12 with two relays, and 6 with three. At 1789423 they had left in 5 s. At 05ed85a it kept its 6, or 4. |

### After the false start

We read 5e8782b, and ran its aligner beside that of 438a2a1 on 8,304 moves in virtual time, half of them with a takeover after every part. Nothing ran backward, and the furthest that anything was mixed
from its capture was 133 ms in both. Moves after a long stay, short trips from a relay that was sure, moves just after an unmute, and senders without reports lose no more than they did.
[A false start](capture-times.md) of 30 to 260 ms now costs only itself, where it cost 400 to 600 ms. All these figures are the rig's.

| | at 5e8782b |
|---|---|
| 35 | **New: a false start is held against the whole stream.** `falseStart` compares only when the two streams opened. A speaker who comes back to the first relay within the 15 s that its stream is kept gets no bearing there, and is left out for as long as that relay is unsure. With 2 s of doubt they lose up to 2.06 s, where they lost 0.6 s at most, and 196 of 240 such trips are worse. With 500 ms or less the worst loss is as before. It takes two moves, the first within 300 ms of a join or an unmute, and a queue at the second. |
| 36 | **New, and small.** If a sender's clock steps back at a move by more than their first stay lasted, the *second* stream looks like the false start. With a stay of 30 ms, a step of 100 ms and 2 s of doubt, they lose 1.8 s, where they lost one picture. |

We tried a draft that leaves out only what was spoken before the other stream opened. The package's tests passed, nothing ran backward, no return lost over 270 ms more than at 438a2a1, and 36 cost 0.7 s.

A stay of 300 to 560 ms at a relay that is never sure costs 600 to 870 ms, as it did. The new test of losses fails on the old code. But no test of the package fails if the rule loses its 300 ms,
its order of the two streams, or its condition that the relay was never sure.

### After the camera's report

We read a24906b, and ran its relay, aligner and control beside those of 87457be in virtual time, and its aligner beside that of 05ed85a too. The relay of 87457be is that of 05ed85a. All these figures are the rigs'.
No sound had another track's time, in any order of the reports. With our speaker's order, 810 packets of 1,424 had had it. Nothing ran backward in 2,800 trips. Each of the three new tests fails without its fix,
and the relay's without either half.

| | at a24906b |
|---|---|
| 37 | **New: a first sound can be left with no report, and is then believed.** The relay keeps one early report. If that is the camera's, because it is first in a datagram or alone in a later one, the microphone's is lost, and with it the guard on a track's first 150 ms. We held a first word back in the sender for 400 ms. In each of 20 moves, 1 to 6 packets were marked sure and stamped over 300 ms late, up to 400. At 05ed85a none were: with the camera's first it used the right report, and otherwise the wrong one kept the guard up. Until the next report such sound gets no bearing either. It takes reports that come before the first picture, in an order that is not our speaker's. Sound alone is not affected, and a sender without reports always had this fault. We did not run these packets through a mixer, or try a browser or a WHIP encoder. The new test accepts a sound with no report. |
| 35 | **Fixed.** Of 1,120 trips from a relay that was unsure, none lost more sound than at 87457be, and 465 less. 19 lost more than at 05ed85a, by 140 ms at most, and 778 less. |
| 36 | **Stands in part.** With a stay of 30 ms, a step back of 100 ms, and a second relay that is never sure, a move costs up to 640 ms more than at 05ed85a, and up to 1.9 s less than at 87457be. If they also come back after 700 ms, it costs up to 1.24 s more than at 05ed85a, and 580 ms more than at 87457be. Other steps back cost as much more than at 87457be in 18 of 1,120 random trips. |
| 32 | **Now also for rooms that asked for their relay.** One slow beat moves none. If the relay is slow only while it has rooms, one room of six moves 5 times in 150 s, and the rest once. Before, none moved. Nothing returns a room to the relay for having asked for it. |
| 38 | **A limit that the promises leave out.** A new room that asks for a relay that is already slow is still put there, and stays 8.2 s. That may be why `narrow-relay.yaml` fails. And slow means over four times the relay's best as well as over 30 ms: with a best of 10 ms, no such room left at 35. |

Keeping the last report of each of two sources until the first sound should end 37 for any sender that reports on both. We did not try it.

### Overload and stock clients

An independent reading of b9da481 to 89ea09e took the changed tests first, and then ran faults on one virtual machine of 8 cores.

| changed test | as strict? |
|---|---|
| The studio's `loudness` | In effect. A Chromium that ignored 45 mutes and 3 kicks, half of them during a kill or a pause, was in none of 4,638 windows of the feed, at 0, 5 and 10% loss. The old measure fired on 4, all under loss, and each spectrum falls steadily from the host's 300 Hz, with no peak at 700. Only in such a window can a click now hide a quiet leak. |
| A second keyframe request after a swap | **No**: 1.7 s for 1 s. The [argument](keyframe-requests.md) that no local limit can do better holds, and a lost request is still held to 1 s. |
| The pace of new standbys | Yes. It has the counts and times of 108a10a again. |
| Admission: 65 rooms for 52 | **No.** It follows a policy that leaves less slack: see 41. |
| "Times 2 s ahead" (089cdd7) | The total of lost and misplaced packets is the same, 200. Of those, 123 are now left out, where 99 were. |
| 2d67f28, ffbec84, the rest of 089cdd7, the cuts in `stale-seats.yaml` | Stricter, or only additions. |
| `client: stock` | By reading, it does nothing that its definition rules out. |

| | the documents said | the cell did |
|---|---|---|
| 39 | An undoing excuses nothing, and random loss is not congestion. | A listener who returned to a relay got no video for 9.5 s (`stock-returns.yaml`). In virtual time 3 of 108 returns lowered the estimate. Overtaken packets counted as lost when the next feedback was lost, and the rate was taken over the time away. **Fixed** in 89ea09e: none of 360, and the file passes. Our first fix counted those packets as delivered, and slowed a recovery past its test's 15 s. |
| 40 | When the fault is gone, so is the trouble. | Relays that were starved for 8 s took their own delay for 110 congestions, and video was missing for 22 s (`stock-starved.yaml`). Ignoring feedback only during a backlog (b701e72) was not enough. **Fixed**: it is ignored for 1 s after any late step. The gaps were then 8.1 and 9.0 s. The price is that a loop that is late in every second finds no narrow link. |
| 41 | Admission leaves slack for a relay's death and a starve of a quarter. | With 70 stock rooms admitted, the surviving relay used 0.84 cores, and under the quarter 91.5% of the newer rooms' video was in time. 28 guests of earlier rooms were refused. The host's steal reached 24%. [Open](../docs/limits.md#a-full-cell-on-a-slow-host-sheds-video-after-a-relays-death). |

After the fix of 40, seed 19022 passed. Seed 19012 still failed: one speaker got 94.8% of 308 audio packets through, on a host whose steal reached 31%, and we did not find why.
In the first run of that seed, one starved relay shed video and was never degraded, which also cost an app listener 10% of theirs. In the three later runs its speakers moved.

These held:

- The audit at seeds 1901 (pauses) and 1902 (cuts), both before the two fixes.
- 38 rooms, 30 of them stock, through kills, cuts and a degraded relay, and through starved control. A cold failover of 80 thin stock rooms; with 150 the lab lagged, and the run was invalid.
- A speaker's own microphone and camera stayed off through a relay's pause and a mixer's death. A WHIP encoder that was muted or kicked was in no later segment.
- A still tab that Chromium shared stayed in the feed through failovers, and came back at an unmute. A canvas that is never redrawn makes no keyframe, and did neither.
- No SRTP nonce is used for two packets, and RED carries nothing out of a mute (`internal/relay/nonce_test.go`, which fails with each of four guards removed).

### One service of many cells

An independent reading ran the audit on 194e589, on virtual machines of 8 cores. The audit starts one cell, so it says nothing of forwarding or placement between cells.

| seed | result |
|---|---|
| 2001, with cuts | **Failed** 2 of 377 `claims`: finding 42. The other 22 checks held. The furthest behind was 3.77 s, and its own lag 11.2 ms. |
| 2002, with pauses | Stopped before its first fault: the machine's disk was nearly full, and control refused rooms for that reason. |
| 2002 again, with the disks in memory | **Failed** 1 of 392 `claims`, in the same way: the room ended 25 s before a series of such restarts. The other 22 checks held. The furthest behind was 3.83 s, and its own lag 10.2 ms. |

**Finding 42.** After the last restart, the keys of 2 of 32 deleted rooms were not refused with `key_reused`. Only the first control node retires ended rooms, and its 30 s begin again when it restarts. It restarted five times
in 83 s, so the logs show no room retired in the last two minutes. Until a room is retired, its key gets the first answer again. By hand, an ended and deleted room's key got 201 with the same id, and the room stayed ended.
So we think that no second room opened, which is all that the documents promise, but the audit records only the code of that answer. Neither rule changed with the cells. We changed neither the check nor the cell, and it is
[since fixed](bugs/a-deleted-rooms-key-got-its-tokens.md).

## Where the audit was wrong

Both corrections turned a failure into a pass.

- Its model called a room full at nine speakers. A room is a host and eight guests, and the racing rooms' hosts do not sit.
  The model is now exact at eight guests (acbd73b). The records of seeds 2 to 4 were checked again, not run again.
- After finding 3 it asks for the deletion every second, where it asked once at 31 s. At first that let any delay
  pass. Now a refusal fails it 34 s after the end, or after the latest start of a control node.

## Every run

All were on a busy machine, with the disks in memory, and all but two with cuts. The default is 6 stages and 24 racing rooms.

| commit | seed | rooms | rounds | result | furthest behind | own lag, p99 |
|---|---|---|---|---|---|---|
| 75f447a | 1 | 2 + 4 | 1 | failed: findings 2 and 3 | 3.38 s | 1.2 ms |
| 75f447a | 3 | 3 + 3 | 3 | failed: finding 2, and our model | 3.59 s | 3.3 ms |
| 75f447a | 4 | 3 + 3 | 3 | failed: finding 2, and our model | 3.61 s | 3.0 ms |
| 75f447a | 2 | 6 + 24 | 3 | failed: finding 2 (545 answers), and our model | 3.70 s | 2.9 ms |
| acbd73b | 6 | 3 + 3 | 3 | passed | 3.45 s | 1.2 ms |
| acbd73b | 5 | 6 + 24 | 3 | failed: finding 4 | 3.80 s | 2.9 ms |
| acbd73b | 1 | 6 + 24 | 3 | passed | 3.72 s | 3.3 ms |
| acbd73b | 7 | 3 + 3 | 2 | passed | 3.42 s | 1.6 ms |
| c179ff5 | 5 | 6 + 24 | 3 | failed: finding 5, once | 3.98 s | 4.0 ms |
| c179ff5 | 11 | 6 + 24 | 3 | failed: finding 5, six times | 3.72 s | 3.9 ms |
| 2d5cced | 11, 5, 12 | 6 + 24 | 3 | all passed | 3.90 s | 10.7 ms |
| bbbbd61 | 11, 5, 12 | 6 + 24 | 3 | all passed | 3.92 s | 7.1 ms |
| 1ee515c | 13 | 6 + 24 | 3 | passed | 3.61 s | 2.7 ms |
| ad7f401 | 21 | 6 + 24 | 3 | passed, with pauses in place of cuts | 3.58 s | 1.2 ms |
| ad7f401 | 22 | 6 + 24, brief | 2 of 3 | interrupted, with no verdict | | |
| ad7f401 | 22 | 6 + 24, brief | 3 | failed: findings 6 (11 claims), 7 (468 answers) and 8 (26) | 3.73 s | 1.5 ms |
| fadf59f | 22 | 6 + 24, brief | 3 | passed, before refused keys were tried again | 3.74 s | 1.6 ms |
| 9137ca0 | 5, 23 | 6 + 24, brief | 3 | both passed | 3.77 s | 1.6 ms |
| 9e6339d | 5, 31, 32 | 6 + 24, brief | 3 | all passed | 3.75 s | 2.6 ms |
| d4db803 | 47 | 6 + 24, brief | 3 | passed | 3.62 s | 1.7 ms |
| f2391db | 61 | 6 + 24, brief, pictures | 3 | failed: findings 9 (once) and 10 | 3.66 s | 1.8 ms |
| f737c81 | 61 | the same | 3 | passed | 3.68 s | 1.5 ms |
| 01606a7 | 62 | the same | 3 | passed | 3.62 s | |
| 464c375 | 63 | the same | 3 | passed | 3.79 s | |
| e8aa60b | 71 | the same | 3 | passed, with the lab on the same cores | 3.76 s | 15.9 ms |
| e8aa60b | 72 | the same | 3 | failed: finding 13 | 3.54 s | 3.3 ms |
| e8aa60b | 73 | the same | 3 | passed | 3.80 s | 2.0 ms |
| c559b5a | 72 | the same | 3 | passed, with a few unit tests on one of its cores | 3.80 s | 2.1 ms |
| c559b5a | 74 | the same | 3 | passed | 3.71 s | 1.5 ms |
| c559b5a | 75 | the same | 3 | passed | 3.77 s | 1.4 ms |
| 65ce940 | 72 | the same | 3 | failed: finding 16, with a few unit tests on two of its cores | 3.80 s | 2.1 ms |
| 65ce940 | 76 | the same | 3 | passed | 3.76 s | 1.9 ms |
| 65ce940 | 77 | the same | 3 | passed | 3.78 s | 1.9 ms |
| 999335a | 72 | the same | 3 | passed | 3.69 s | 2.0 ms |
| 999335a | 78 | the same | 3 | passed | 3.81 s | 1.4 ms |
| 26abb2d | 72 | the same | 3 | passed | 3.81 s | 1.7 ms |
| e1d8dda | 79 | the same | 3 | passed | 3.71 s | 1.7 ms |
| 5d77e24 | 72 | the same | 0 of 3 | interrupted before its first fault, as it had neither cuts nor ffmpeg | | |
| 5d77e24 | 72 | the same | 3 | passed | 3.62 s | 1.3 ms |
| 5d77e24 | 80 | the same | 3 | passed | 3.75 s | 1.3 ms |
| 70385f7 | 72 | the same | 3 | passed | 3.71 s | 1.6 ms |
| 70385f7 | 81 | the same | 3 | passed | 3.62 s | 1.5 ms |
| 70385f7 | 82 | the same | 3 | passed | 3.65 s | 1.7 ms |
| a1a48f6 | 72 | the same | 3 | passed | 3.60 s | 1.6 ms |
| a1a48f6 | 83 | the same | 3 | passed | 3.67 s | 1.8 ms |
| 1789423 | 72 | the same | 3 | passed | 3.73 s | 2.1 ms |
| 1789423 | 84 | the same | 3 | passed | 3.74 s | 2.2 ms |
| 7054c1c | 72 | the same | 3 | passed | 3.71 s | 2.4 ms |
| 7054c1c | 85 | the same | 3 | passed | 3.65 s | 2.4 ms |
| 5e8782b | 72 | the same | 3 | passed | 3.65 s | 2.1 ms |
| 5e8782b | 86 | the same | 3 | passed | 3.85 s | 1.8 ms |
| a24906b | 72 | the same | 3 | passed | 3.74 s | 2.0 ms |
| a24906b | 87 | the same | 3 | passed | 3.66 s | 1.9 ms |

Findings 29, 31, 34, 37 and 38, and parts of 22, 28, 30, 32 and 36, are true of a24906b. The longest wait of its 200 unmutes was 1.61 s, and no viewer stalled. Our speakers hold no sound back, our clocks do not step
and no relay is made slow, so these runs show only that the last fixes broke nothing that we check.

Findings 35 and 36 are true of 5e8782b, and so is all that was of 7054c1c. The longest wait of its 220 unmutes was 1.59 s, and no viewer stalled. Our links have no queue and our clocks do not step, so these runs could show neither.

7054c1c has the code of 62fc3c4. Findings 29, 31 and 34, and parts of 22, 28, 30 and 32, are true of it. The longest wait of its 196 unmutes was 1.59 s, and no viewer stalled. These runs slow no relay and delay no answer, and judge no viewer in an outage.

Findings 29, 31 to 33 and parts of 22 and 30 are true of 1789423. The longest wait of its 205 unmutes was 1.57 s, and no viewer stalled. We judge no viewer in an outage and slow no relay, so these runs could show none of them.

Findings 22 and 23 are true of a1a48f6. The longest wait of its 186 unmutes was 1.62 s. Its runs show only that the last fixes broke nothing that we check.

Findings 24 and 25 are true of 70385f7. The longest wait of its 304 unmutes was 1.58 s, and no viewer stalled. These runs could show neither finding: they have three relays, and no edge stays down for a minute.

Findings 22 and 23, and a part of 19, are true of 5d77e24. The longest wait of its 209 unmutes was 1.60 s, and the longest stall 29 ms, in a failover. Our newcomers give up after 750 ms and note nothing,
so these runs say nothing of a first picture's time.

e1d8dda has the code of 26abb2d, and findings 19 to 21 are true of it. The longest wait of its 196 unmutes was 1.59 s.

Seed 72, which showed 16, passed on 999335a, and the longest wait of 89 unmutes was 1.54 s. That is weak evidence, as a seed does not fix
the faults' timing against the unmutes. By reading only, part of 16 is left: if the old primary asked twice in a row in the 3.1 s before the swap, as it may in a flurry,
the new one still falls back to a standby's pace when its peer is replaced, until 3.1 s after the swap. And 17 may be wider, since a speaker's older stream no longer counts as running.

Findings 14 and 15 were addressed in 65ce940, and [a corner of each is left](#after-the-fixes-of-14-and-15). Findings 16 to 18 are true of 65ce940.

Findings 12 and 13 were fixed in e8488ca and c559b5a.
At c559b5a seed 72, which showed 13, passed, and the longest wait of the three runs was 1.57 s, in 283 checks. A seed fixes the faults but not their timing against
the unmutes, so the firmer evidence is the relay's new test, which fails without the fix. The runs say little of 12: the audit never saw it, and we did
not run `unmutes-and-drains.yaml` again. Its unit test too fails without the fix.

d4db803 was audited once. That fix concerns the pictures of a sender without reports, and our speakers then sent
no pictures, so the run shows only that it broke nothing that we check. It has [a second reading](corrections-to-the-lab.md#after-the-last-fix).
The failed run of seed 22 also admitted only 34 rooms under a cap of 40. We think that the rooms of finding 8 held the rest.
1ee515c differs from bbbbd61 by an admission limit, since undone. Finding 4 was still true of it: whether a seed shows it depends on where its rooms happen to be.
