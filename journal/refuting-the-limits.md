# Refuting the limits

**The rule.** A defect is called [a limit](../docs/limits.md) only as far as an argument covers it: two histories that look alike and need opposite answers, or data with no surviving copy.
What is merely dear to mend stays a known issue.

Eleven defects were thought unmendable.

| defect | verdict |
|---|---|
| A dead downlink stops Chromium's video | Refuted, and mended but for its first seconds |
| Held packets die with their connection | Refuted for a client that returns and reports its clock, and mended. The rest stands. |
| Three kinds of lateness | Stand |
| The last moments before all relays die | The instant stands. The other 1.6 s are a choice, and a known issue. |
| Two of three control nodes | Stands, given its premise |
| A late PUT on S3 | No limit, and [mended](a-recovery-only-appends.md#the-fence), though a store that was away is one |
| Late media after a recovery | [Mended](addenda.md#after-a-recovery) up to the last saved part. The rest is a limit. |
| A first cell restored from before its first room | Stands, [on paper](bugs/a-cell-restored-from-before-its-service.md) |
| Speech that is dated before a browser's sleep | Refuted [but for two packets](bugs/silent-after-waking.md#down-to-two-packets), and mended |

## A dead downlink

No server can reach that browser, but the page is ours. Chromium had a noisy camera, 20 ms of delay, and cuts of its downlink for 6 s. It sent 7 or 8 frames a second before most of them, on a busy machine.

| attempt | frames in each second of a cut |
|---|---|
| Nothing | 8 2 0 1 2 3; 8 3 2 0 2 0; 9 1 0 2 2 0 |
| Move to the standby | 7 24 9 13 8 3 while that has never had feedback, and then 7 4 2 1 2 1 |
| Turn the encodings off and on | 6 1 2 1 1 1; 4 2 0 1 2 2 |
| Apply the answer again, without transport-cc in the camera's section | 7 3 1 0 1 1; 8 2 2 1 1 1; 7 5 1 0 1 1 |
| **The same in every section, after 1 s of silence** | 8 6 2 7 9 11; 8 4 1 5 8 9; 8 4 6 8 7 8 |

The last is built. It needs no signaling, and the first answer is put back when anything comes from the relay. Why Chromium takes 2 s more to recover was not found.
Meanwhile it sends with no congestion control, until its connection fails. Feedback by way of signaling was not tried: a page cannot give RTCP to its connection, and signaling shares the downlink.

## Lateness

The only lever is to send a doubtful frame to the track, and not to the mix. Each such rule was built, and played for 24 s in virtual time with the late sender and with its honest twin.

| rule | the late sender | its twin |
|---|---|---|
| As it is | 900 ms up, none down: 667 ms late | 450 ms each way: 23.8 s mixed, 209 ms late |
| Mix no path over 550 ms | left out | **nothing mixed** |
| As it is | Answers pass a queue of 500 ms: 467 ms late | No queue, and no RTCP: all mixed, 5 ms off |
| An ICE answer places nothing | left out | **nothing mixed** |
| As it is | No round trip, and a queue of 500 ms: 468 ms late | No queue: all mixed, 32 ms off |
| Believe nobody without a round trip | left out | **nothing mixed** |

What else could a relay measure? A second relay and signaling add round trips over the same last mile, and no sum of round trips gives one direction. A sender's wall clock may be off by any amount.
A stated `encoding_ms` is a bound, so to act on it would take the picture from prompt encoders. A slow handshake may have lost a flight.
A queue that comes from a full uplink does leave signs, so [that case](long-paths.md#links-that-are-long-and-worse) is a known issue.

## The last instant

A lone relay that dies 1 s after its mixer loses 48 frames of a speaker's audio. One that dies 25 ms after a packet came loses that one. Only the second is forced: a relay could sync all the time, at the price of writing
all media once more. To forward only what is synced would make all that was *heard* durable, and put a disk into the 400 ms. Neither was built.

## Two of three

These were weighed on paper. If a commit waited for all three voters, the survivor would have every write. But the ledger must go on without one, so B and C may have taken A's vote unknown to A, and B's old disk does not show it.
The stores could witness that. It needs a consensus that etcd does not have, and would stop the ledger when one control node and the stores are away together. So the limit names its premise.

## After a recovery

A second object that confirms each pack does not help, since that PUT can be late too. A placeholder with conditional PUTs would, and [what is against it](a-recovery-only-appends.md#options-for-s3) is cost and risk, which prove nothing.
A store that is away can be given no placeholder.

Without the air log, a relay that missed a kick looks like one in a room with no kick. But the stores confirm every change before it is acknowledged, and could be given the log then.

## Held packets

The sender's clock outlasts a connection, and already dated held packets from the other relay. The seat now keeps them when their connection ends, and the same client's next one dates them: the mixer got
all of 3 s of speech. Another client's clock dates nothing.

## The second round

Four entries were new or changed after the ladder and the write-ahead tail. All were weighed on paper, against the code and its tests.

| entry | verdict |
|---|---|
| A relay's last 20 ms, and 200 ms in a power cut | Some such time stands. Its length is a choice. |
| 1.6 s of video past `--sync-mbps` | **Refuted,** and mended: video is synced for as long as the disk keeps up |
| Speech after a room's last saved part | **Refuted** up to a relay's last word from the ledger, and [mended](addenda.md#a-relay-vouches-for-its-last-read). The rest stands. |
| A relay that was cut off vouches only until the cut | **Refuted** if the other relay followed the ledger. A known issue. |
| Media that begins after a pause | Stands |
| The first 40 ms after a browser wakes | Stands |

**The tail.** A packet can die in a socket or between a write and its sync, whatever the design. But a sync of an SSD takes a few milliseconds, so 200 ms is a price that was chosen, and not a bound.
A fixed 100 Mbit/s is no property of the disk at all: a full relay passes it by default, on a disk that could take ten times as much. A copy could have survived, so that row was no limit.
The row of a full disk was tried too. Space that is reserved at the start would cover the tail's 8 s, and not an outage, so it narrows that row and does not remove it.

**The last saved part.** The argument needs a kick of which no survivor has heard. That covers only the time after the last of them heard from the ledger. Let the stores be away for 30 s, and the ledger be lost after that.
The relays have followed the seats all along, and the two histories differ in what they hold. That a relay cannot tell the ledger's loss from a cut does not matter: either way it can vouch up to its last read.

The mended limit had one more sentence, that a relay which was cut off cannot wait for the other. But the other's word is a survivor's too. A store could keep it, and keep unproven speech unpublished until such a word comes.
That is dear, for a case that takes three faults at once, and proves nothing.

**After a pause.** The relay could use the speaker's other track, which crosses the same queue. But the sender's timestamps of two tracks have unrelated origins, and only a sender report joins them, which the limit already names.
DTLS has no round trip after the handshake that every peer answers. TCP's acknowledgements would give one, for those few who use TCP, though not for a queue inside the sender.

**After waking.** A later sender report ties the timestamps after the sleep to the clock, and an earlier one those before. Neither says between which two packets the sleep lay. Opus has no clock of its own in its frames.

## The third round

Four entries were added with format 8. An independent reading weighed them on paper, and ran only the late drain.

| entry | verdict |
|---|---|
| A queue that never drains | Stands. Its bounds of 30 s and 5 MiB are **refuted,** and a known issue. |
| A Go speaker that does not promise prompt audio | **Refuted.** A known issue. |
| A sender's unreported standing delay | **Refuted** for a delay that begins during the connection. A known issue again. |
| An encoder that may be behind | Stands |

**The queue.** To save a packet takes a latest time for its capture, and only its arrival, or that of a packet behind it, gives one. A ping gives an earliest time. TCP's timestamps would show a queue in the network, but none in the encoder or before a proxy.
But a queue that drains 35 s after a `video_off` is unlike any paused source, and the relay had its media. In virtual time it lost as much as one that never drains. To hold it for longer costs only space.

**The Go speaker.** The two programs make the same calls only because our own package takes times with no origin. It runs in the sender's process, on the same clock, and could take the instant of capture. That is a change of interface, and no impossibility.

**The standing delay.** One that is there from the first frame looks like a late start, and to doubt that would shut out every sender without reports. One that begins later shows as a slip of the timestamps.
Its twin is a source that stood still. But failing closed would cost that twin only the slip's length after an unmute, which is just what RTMP encoders pay. A slip while on air could also be told from that of a sender which sends nothing while muted.
So for that case a leak was chosen over a bounded loss.

**The encoder that may be behind.** RTMP's acknowledgements could stand in for a ping, but an encoder that does not read its socket sends neither. TCP's come from the kernel, ahead of the encoder's own queue.
A slow encoder queues its input, before any socket, so no round trip tells it from one that drops frames and counts its timestamps. The service fails closed here, and the only other answer leaks.

## The fourth round

A reader who had written none of the fifteen entries weighed each on paper. The question was also whether the service could make the two histories differ, by something that it does or asks for.
Five entries fell, and are known issues with the tests that they had. None of their remedies was built.

| entry | verdict |
|---|---|
| A former host acts as their successor | **Refuted.** The bytes are the same only because an invitation stays good after its first use. If the guest exchanged it for a token of their own, the copy would be worthless. A host who used it first would lock the guest out, who would know. But every client of 0.6.0 keeps its invitation, and shares it between devices. The test now has the successor join first. |
| An encoder that may be behind | **Refuted.** The doubt ends with a reconnect, and the edge could cause one during the mute, or believe a stream key that rules a queue out. The first stops an FFmpeg for good, and the second is a new setting. |
| A new key waits for the home cell | **Refuted** by its own text. A consensus of three cells mends it, and we once had one. |
| A first cell restored from before its service | **Refuted.** It looks new only because a service founds itself. If that took a command, a restored cell would wait. Deployments that follow the manual of 0.6.0 would then not start. |
| Two control nodes that stop together | **Refuted.** A and B cannot tell, but the stores witness every change before it is acknowledged, and survive too. [The reasons against asking them](#two-of-three) are costs. |
| A packet that no disk has | Stands. Any packet is first only in memory. The lengths are choices, as before. |
| Speech that nothing dates | Stands. The relay can ask nothing over a dead downlink. |
| A queue that never drains | Stands. A forced reconnect would discard the queue, and not date it. |
| Speech after the ledger's last word | Stands. A kick that reached no survivor may still have been told to speakers. |
| A store that missed a recovery | Stands. The operator could be asked whether backups were used, but a wrong answer would lose announced parts, and no server could check it. |
| A slow encoder behind a long uplink | Stands. No round trip gives one direction. |
| A round trip that overtakes the first frames | Stands. The queue has no bound that could be waited out, so failing closed would never admit a sender without reports. |
| A sender with no round trip | Stands. Nothing that the relay sends is answered. |
| Media that begins after a pause | Stands, for the same reason. |
| A browser's first 40 ms after a sleep | Stands. Holding the two packets for longer brings nothing that places them. |
